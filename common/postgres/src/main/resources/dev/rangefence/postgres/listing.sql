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
