-- The first n live keys at position p that lie in [lo, hi), in order. Being stable, it reads them
-- all in the snapshot of the statement that calls it.
--
-- No B-tree holds a whole key of 4 KiB. So it walks the index of heads, and on meeting a key that
-- fills its head it takes all keys with that head from the index of tails. Neither index has
-- tombstones, and nothing is sorted, so the cost follows the page.
create or replace function rangefence.list(p bigint, lo bytea, hi bytea, n int)
returns table (listed_key bytea, listed_version bigint) language plpgsql stable
set enable_seqscan = off set enable_bitmapscan = off set enable_sort = off set jit = off
set plan_cache_mode = force_generic_plan as $$
declare
  head bytea := substr(lo, 1, 2048);
  tail_lo bytea;
  tail_hi bytea;
  taken int;
begin
  <<heads>> while n > 0 loop
    for listed_key, listed_version in
      select key, version from rangefence.objects
      where pos = p and value is not null
        and substr(key, 1, 2048) between head and substr(hi, 1, 2048)
      order by substr(key, 1, 2048) limit n
    loop
      if length(listed_key) >= 2048 then
        head := substr(listed_key, 1, 2048);
        tail_lo := case when head = substr(lo, 1, 2048) then substr(lo, 2049) else '' end;
        tail_hi := case when head = substr(hi, 1, 2048) then substr(hi, 2049)
          else decode(repeat('ff', 2049), 'hex') end;
        return query
          select key, version from rangefence.objects
          where pos = p and value is not null and length(key) >= 2048
            and sha256(substr(key, 1, 2048)) = sha256(head)
            and substr(key, 2049) >= tail_lo and substr(key, 2049) < tail_hi
          order by substr(key, 2049) limit n;
        get diagnostics taken = row_count;
        n := n - taken;
        head := head || decode('00', 'hex');
        continue heads;
      end if;
      exit heads when listed_key >= hi;
      return next;
      n := n - 1;
    end loop;
    exit;
  end loop;
end $$;

-- The first n live keys from key lo at position p up to position last, by position and key. It walks
-- the index of heads as list does, and leaves the rest of a position to list at its first long key.
create or replace function rangefence.scan(p bigint, lo bytea, last bigint, n int)
returns table (found_pos bigint, found_key bytea, found_version bigint) language plpgsql stable
set enable_seqscan = off set enable_bitmapscan = off set enable_sort = off set jit = off
set enable_incremental_sort = off set plan_cache_mode = force_generic_plan as $$
declare
  taken int;
begin
  <<positions>> while n > 0 loop
    for found_pos, found_key, found_version in
      select pos, key, version from rangefence.objects
      where (pos, substr(key, 1, 2048)) >= (p, substr(lo, 1, 2048)) and pos <= last and value is not null
      order by pos, substr(key, 1, 2048) limit n
    loop
      if length(found_key) >= 2048 then
        return query select found_pos, * from rangefence.list(found_pos,
          greatest(substr(found_key, 1, 2048), case when found_pos = p then lo end),
          decode(repeat('ff', 4097), 'hex'), n);
        get diagnostics taken = row_count;
        exit positions when found_pos = last;
        n := n - taken;
        p := found_pos + 1;
        lo := '';
        continue positions;
      end if;
      return next;
      n := n - 1;
    end loop;
    exit;
  end loop;
end $$;
