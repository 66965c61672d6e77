-- How a writer has the relay drop its keys (F2, F4).
--
-- Nothing that it writes can be seen before it commits, except its locks. So it spells its keys out in
-- shared advisory locks on two integers, whose 64 bits are 0x53, a slot of 8 bits, and 48 bits of data.
-- Slots 0 to n - 1 hold the keys, each ended by a zero byte. Slot 127 + n, which is taken last, holds a
-- random ticket.
--
-- SHA-512 makes a stream of bytes from the secret, the ticket and the writer's process id. The first eight
-- are the receipt, by which the relay acknowledges. The rest mask the keys.

create function random_bits() returns bigint language sql volatile
  return uuid_hash_extended(gen_random_uuid(), 0) & 4611686018427387903;

create function post(slot int, bits bigint) returns boolean language sql volatile
  return pg_try_advisory_xact_lock_shared((1392508928 | (slot << 16) | (bits >> 32))::int, bits::bit(32)::int);

create function receipt_box(pid int) returns regclass language sql stable
  return ('rangefence_front.receipt_' || (pid % 64)::text)::regclass;

-- Wakes the relay, which leaves its sleep only under the bell's lock. So the signal hits nothing else.
create function ring(round bigint) returns void language plpgsql as $$
declare
  done text; -- An assignment costs a fraction of what PERFORM does.
begin
  lock table bell_lock in share update exclusive mode nowait;
  -- A relay that has died has left its gate open.
  if pg_sequence_last_value('asleep') = round
      and not pg_try_advisory_xact_lock_shared(1380339201, round::bit(32)::int) then
    done := setval('asleep', 0); -- First, since the relay may be in its next sleep by the time that this goes on.
    done := pg_cancel_backend((round >> 32)::int);
  end if;
  raise sqlstate 'RF999';
exception
  -- Another writer rings, or the relay is of a former owner. Only a receipt lets the caller commit.
  when sqlstate 'RF999' or lock_not_available or insufficient_privilege then null;
end $$;

-- Waits for the relay's next round, and says whether the receipt is there. All who wait at a gate wake
-- together. Any user can queue there too, so the wait is short. The result is null if it has run out.
create function await_round(receipt bigint, millis int) returns boolean language plpgsql as $$
declare
  round bigint := coalesce(pg_sequence_last_value('next_round'), 0);
  box regclass := receipt_box(pg_backend_pid());
  done text;
begin
  -- The relay finds a read-only transaction's keys when it wakes by itself.
  if not current_setting('transaction_read_only')::boolean then
    done := setval('called', 1);
    if pg_sequence_last_value('asleep') = round then done := ring(round); end if;
  end if;
  begin
    done := set_config('lock_timeout', millis::text, true);
    done := pg_advisory_xact_lock_shared(1380339201, round::bit(32)::int);
    raise sqlstate 'RF999';
  exception
    when sqlstate 'RF999' then return pg_sequence_last_value(box) is not distinct from receipt;
    when lock_not_available then return nullif(pg_sequence_last_value(box) is not distinct from receipt, false);
  end;
end $$;

-- Posts the keys, which are in hex, and returns true on their receipt. It returns false once the caller
-- has waited long enough, and null if the caller must look again.
create function ask(keys text, deadline timestamptz) returns boolean language plpgsql as $$
declare
  parts int := (octet_length(keys) + 11) / 12;
  secret bigint := secret();
  ticket bigint := random_bits() >> 14;
  seed bytea := int8send(secret) || int8send(ticket) || int4send(pg_backend_pid());
  stream bytea := '';
  receipt bigint;
  masked varbit;
  posted boolean := true;
  passes int := 0;
  millis int := 20;
  received boolean;
  time_left interval;
  answer boolean;
  done text;
begin
  if secret is null then return false; end if;
  for block in 0 .. (7 + 6 * parts) / 64 loop
    stream := stream || sha512(seed || int4send(block));
  end loop;
  receipt := ('x' || encode(substr(stream, 1, 8), 'hex'))::bit(64)::bigint;
  masked := ('x' || rpad(keys, 12 * parts, '0'))::varbit # ('x' || encode(substr(stream, 9, 6 * parts), 'hex'))::varbit;
  for slot in 0 .. parts - 1 loop
    posted := posted and post(slot, substring(masked, 1 + 48 * slot, 48)::bit(48)::bigint);
  end loop;
  posted := posted and post(127 + parts, ticket);
  while posted and answer is null loop
    received := await_round(receipt, millis);
    if received then
      answer := true;
      exit;
    end if;
    time_left := least(deadline, to_timestamp(coalesce(pg_sequence_last_value('heartbeat'), 0)) + patience())
      - clock_timestamp();
    if time_left < interval '0' then
      answer := false;
    else
      exit when state() <= 0 or secret is distinct from secret();
      if received is null then
        millis := least(4 * millis, 500); -- The relay is slow, and hundreds who look again would starve it.
      else
        passes := passes + 1;
        if passes > 1 then done := pg_sleep(least(passes, 20) / 1000.0); end if;
      end if;
      millis := greatest(20, least(millis, extract(epoch from time_left) * 1000));
    end if;
  end loop;
  raise sqlstate 'RF999';
exception when sqlstate 'RF999' then
  return answer;
end $$;

-- It counts from the relay's last heartbeat too, so an outage uses it up once for all writers.
create function patience() returns interval language sql immutable return interval '10 s';

-- Returns once no cache has a value of these keys from before the call. The caller holds their intents,
-- and has waited this many seconds for earlier keys. The result is false if it took a closing.
create function tell(list text, waited float8) returns boolean language plpgsql as $$
declare
  deadline timestamptz := clock_timestamp() + patience() - waited * interval '1 s';
  acknowledged boolean;
begin
  -- A bulk job with slow rounds gives up sooner, since it holds its rows' locks all the while.
  while acknowledged is null and waited < 5 and clock_timestamp() < deadline loop
    if state() <= 0 and outwait_leases(spare_open => true) then return false; end if;
    acknowledged := ask(replace(substr(list, 2), ',', '00'), deadline);
  end loop;
  if acknowledged then return true; end if;
  perform outwait_leases(spare_open => false);
  return false;
end $$;
