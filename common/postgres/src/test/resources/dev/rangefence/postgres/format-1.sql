-- What pg_dump gave for a cluster of release 0.1.0 after a few commands, without its comments.

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

CREATE SCHEMA rangefence;

COMMENT ON SCHEMA rangefence IS 'routines 2';

CREATE PROCEDURE rangefence.drop_guards()
    LANGUAGE plpgsql
    AS $$
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock(rangefence.lock_id());
  delete from rangefence.guards;
  commit;
end $$;

SET default_tablespace = '';

SET default_table_access_method = heap;

CREATE TABLE rangefence.guards (
    low bigint NOT NULL,
    high bigint NOT NULL,
    token bigint NOT NULL,
    lost boolean NOT NULL
);

CREATE FUNCTION rangefence.guard_at(p bigint) RETURNS rangefence.guards
    LANGUAGE plpgsql STABLE
    AS $$
declare
  g rangefence.guards;
begin
  select * into g from rangefence.guards where low <= p order by low desc limit 1;
  if g.high >= p then
    return g;
  end if;
  return (
    coalesce(g.high + 1, -9223372036854775808),
    coalesce((select min(low) - 1 from rangefence.guards where low > p), 9223372036854775807),
    (select highest_token from rangefence.meta),
    true);
end $$;

CREATE PROCEDURE rangefence.install(IN lows bigint[], IN highs bigint[], IN tokens bigint[], INOUT outcomes bigint[] DEFAULT '{}'::bigint[])
    LANGUAGE plpgsql
    AS $$
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock(rangefence.lock_id());
  for i in 1 .. cardinality(lows) loop
    outcomes := outcomes || rangefence.install_one(lows[i], highs[i], tokens[i]);
  end loop;
  commit;
end $$;

CREATE FUNCTION rangefence.install_one(lo bigint, hi bigint, t bigint) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
declare
  g rangefence.guards := rangefence.settled_guard_at(lo);
  upto bigint;
begin
  if g.lost and g.token >= t then
    return array[2, g.low, g.high, g.token];
  elsif g.token > t then
    return array[1, lo, least(g.high, hi), g.token];
  end if;
  loop
    upto := least(g.high, hi);
    exit when upto = hi;
    g := rangefence.settled_guard_at(upto + 1);
    exit when g.token > t or (g.lost and g.token = t);
  end loop;
  perform rangefence.set_guard(lo, upto, t);
  return array[0, lo, upto, t];
end $$;

CREATE FUNCTION rangefence.lock_id() RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN ('0101001001000110010011100100001100000000000000000000000000000001'::"bit")::bigint;

CREATE FUNCTION rangefence.on_primary() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
begin
  if pg_is_in_recovery() then
    raise exception 'this server is a standby';
  end if;
  return true;
end $$;

CREATE FUNCTION rangefence.refuse_bypass() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
begin
  if current_setting('rangefence.guarded', true) is distinct from 'yes' then
    raise exception 'rangefence.% may be changed only through the cache', tg_table_name
      using errcode = 'insufficient_privilege';
  end if;
  return null;
end $$;

CREATE FUNCTION rangefence.set_guard(lo bigint, hi bigint, t bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
declare
  below rangefence.guards;
  above rangefence.guards;
begin
  if lo > -9223372036854775808 then below := rangefence.settled_guard_at(lo - 1); end if;
  if hi < 9223372036854775807 then above := rangefence.settled_guard_at(hi + 1); end if;
  delete from rangefence.guards where low between coalesce(below.low, lo) and coalesce(above.low, hi);
  if below.token = t and not below.lost then
    lo := below.low;
  elsif below.low is not null then
    insert into rangefence.guards values (below.low, lo - 1, below.token, below.lost);
  end if;
  if above.token = t and not above.lost then
    hi := above.high;
  elsif above.low is not null then
    insert into rangefence.guards values (hi + 1, above.high, above.token, above.lost);
  end if;
  insert into rangefence.guards values (lo, hi, t, false);
  update rangefence.meta set highest_token = t where highest_token < t;
end $$;

CREATE FUNCTION rangefence.settled_guard_at(p bigint) RETURNS rangefence.guards
    LANGUAGE plpgsql
    AS $$
declare
  g rangefence.guards := rangefence.guard_at(p);
begin
  if g.lost then
    insert into rangefence.guards select g.* on conflict do nothing;
  end if;
  return g;
end $$;

CREATE PROCEDURE rangefence.sweep(IN lows bigint[], IN highs bigint[], IN tokens bigint[])
    LANGUAGE plpgsql
    AS $$
begin
  for i in 1 .. cardinality(lows) loop
    loop
      perform rangefence.unlock();
      delete from rangefence.objects where ctid = any (array(
        select ctid from rangefence.objects
        where value is null and pos between lows[i] and highs[i] and version >> 24 < tokens[i]
        limit 1000 for update skip locked));
      exit when not found;
      commit;
    end loop;
  end loop;
  commit;
end $$;

CREATE FUNCTION rangefence.unlock() RETURNS void
    LANGUAGE plpgsql
    AS $$
begin
  if current_setting('fsync') = 'off' or current_setting('full_page_writes') = 'off'
      or current_setting('synchronous_commit') = 'off' then
    raise exception 'fsync, full_page_writes and synchronous_commit must be on';
  end if;
  if current_setting('transaction_isolation') <> 'read committed' then
    raise exception 'a snapshot older than the lock would hide an install';
  end if;
  -- These two levels would confirm a commit that the synchronous standby has not saved.
  if current_setting('synchronous_commit') in ('local', 'remote_write') then
    perform set_config('synchronous_commit', 'on', true);
  end if;
  -- Only a warning tells of a commit whose wait for the standby was cancelled.
  perform set_config('client_min_messages', 'warning', true);
  -- A session that waits for a lock outlives a caller that has given up, and they would pile up.
  perform set_config('lock_timeout', '5s', true);
  perform set_config('rangefence.guarded', 'yes', true);
end $$;

CREATE PROCEDURE rangefence.write(IN positions bigint[], IN keys bytea[], IN versions bigint[], IN vals bytea[], INOUT outcomes bigint[] DEFAULT '{}'::bigint[])
    LANGUAGE plpgsql
    AS $$
declare
  w record;
begin
  perform rangefence.unlock();
  perform pg_advisory_xact_lock_shared(rangefence.lock_id());
  for w in select * from unnest(positions, keys, versions, vals) as u(p, k, v, val) loop
    outcomes := outcomes || rangefence.write_one(w.p, w.k, w.v, w.val);
  end loop;
  commit;
end $$;

CREATE FUNCTION rangefence.write_one(p bigint, k bytea, v bigint, val bytea) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
declare
  g rangefence.guards := rangefence.guard_at(p);
  t bigint := v >> 24;
begin
  if t = 0 then
    return array[3, 0, 0, 0];
  elsif g.token = t and not g.lost then
    insert into rangefence.objects as o values (p, k, v, val)
      on conflict (pos, substr(key, 1, 256), sha256(key))
      do update set version = excluded.version, value = excluded.value
      where o.version <= excluded.version;
  else
    update rangefence.objects set version = v where pos = p and key = k and version = v;
  end if;
  if found then
    return array[0, 0, 0, 0];
  elsif t > g.token then
    return array[3, 0, 0, 0];
  end if;
  insert into rangefence.refused values (nextval('rangefence.refused_slot'), p, v)
    on conflict (slot) do update set pos = p, version = v;
  return array[case when g.lost then 2 else 1 end, g.low, g.high, g.token];
end $$;

CREATE TABLE rangefence.meta (
    format integer NOT NULL,
    cluster text NOT NULL,
    highest_token bigint NOT NULL
);

CREATE TABLE rangefence.objects (
    pos bigint NOT NULL,
    key bytea NOT NULL,
    version bigint NOT NULL,
    value bytea
);
ALTER TABLE ONLY rangefence.objects ALTER COLUMN value SET STORAGE EXTERNAL;

CREATE TABLE rangefence.refused (
    slot integer NOT NULL,
    pos bigint NOT NULL,
    version bigint NOT NULL
);

CREATE SEQUENCE rangefence.refused_slot
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    MAXVALUE 4096
    CACHE 1
    CYCLE;

INSERT INTO rangefence.guards VALUES
	(-9223372036854775808, -4611686018427387905, 1, false),
	(-4611686018427387904, -1, 2, false),
	(4611686018427387904, 9223372036854775807, 4, false),
	(0, 4611686018427387903, 3, false);

INSERT INTO rangefence.meta VALUES
	(1, 'local-16a09e6a', 4);

INSERT INTO rangefence.objects VALUES
	(4063328335619580676, '\x32376134393138362d623361632d346564322d626532622d326638396464313965643866', 50331649, NULL),
	(8019477350968052694, '\x6772616e74', 67108865, '\x796573'),
	(-865891553337307943, '\x7b73686f707d2f61', 33554433, '\x6f6e65'),
	(-865891553337307943, '\x7b73686f707d2f62', 33554434, '\x74776f'),
	(-865891553337307943, '\x7b73686f707d2f63', 33554436, NULL),
	(-8103854886468108010, '\x656d707479', 16777217, '\x'),
	(-865891553337307943, '\x7b73686f707d2f787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878787878', 33554437, '\x6c6f6e67');

SELECT pg_catalog.setval('rangefence.refused_slot', 1, false);

ALTER TABLE ONLY rangefence.guards
    ADD CONSTRAINT guards_pkey PRIMARY KEY (low);

ALTER TABLE ONLY rangefence.refused
    ADD CONSTRAINT refused_pkey PRIMARY KEY (slot);

CREATE UNIQUE INDEX objects_by_key ON rangefence.objects USING btree (pos, substr(key, 1, 256), sha256(key));

CREATE INDEX tombstones ON rangefence.objects USING btree (pos) WHERE (value IS NULL);

CREATE TRIGGER refuse_bypass BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON rangefence.guards FOR EACH STATEMENT EXECUTE FUNCTION rangefence.refuse_bypass();

ALTER TABLE rangefence.guards ENABLE ALWAYS TRIGGER refuse_bypass;

CREATE TRIGGER refuse_bypass BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON rangefence.objects FOR EACH STATEMENT EXECUTE FUNCTION rangefence.refuse_bypass();

ALTER TABLE rangefence.objects ENABLE ALWAYS TRIGGER refuse_bypass;

