/*
 * Controllers that have lost their mark choose a database: rule H9 of docs/protocol.md.
 *
 * Host 0 is the first primary, and host 1 its standby, which may lag. A primary may stop and boot
 * again as it was. One server makes two writes, and may restart. A loss is `excused` if neither a
 * live server nor a host that answers knows of it. The address names the hosts in either order, and
 * a standby that was promoted but never admitted is in the same life as its primary.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

bool primary[2], up[2];
byte life[2], count[2], writes[2];
byte inUse, acknowledged, markLife, markCount;

#define usable(h) (up[h] && primary[h])
#define covers(h) (life[h] > markLife || (life[h] == markLife && count[h] >= markCount))
#ifdef BUG_TIE_GOES_BY_ORDER
#define ahead(h, other) (life[h] > life[other])
#else
#define ahead(h, other) (life[h] > life[other] || (life[h] == life[other] && count[h] > count[other]))
#endif

active proctype Cluster() {
  byte first, second, chosen;
  bool excused;
  d_step { primary[0] = true; up[0] = true; up[1] = true }
  do
  :: d_step { usable(inUse) && acknowledged < 2 ->
       count[inUse]++; writes[inUse]++; acknowledged++;
       markLife = life[inUse]; markCount = count[inUse] }
  :: d_step { up[0] && !primary[1] -> count[1] = count[0]; writes[1] = writes[0] }
  :: d_step { !up[0] -> primary[1] = true }
  :: d_step { inUse == 0 && usable(1) && writes[1] == acknowledged -> inUse = 1; life[1] = 1 }
  :: up[0] = !up[0]
  :: up[1] = !up[1]
  :: d_step { markLife = 0; markCount = 0 }  /* the server restarts */
  :: usable(0) || usable(1) -> break         /* the controllers are lost */
  od;

  if
  :: second = 1
  :: first = 1
  fi;
#ifdef BUG_FIRST_PRIMARY_TAKEN
  chosen = (usable(first) -> first : second);
#else
  chosen = (usable(second) && (!usable(first) || ahead(second, first)) -> second : first);
#endif
  excused = markCount == 0 && !usable(inUse);
#ifdef BUG_FENCE_BEFORE_CHECK
  count[chosen]++;
#endif
#ifndef BUG_SERVERS_NOT_HEARD
end:
  covers(chosen);
#endif
  assert(writes[chosen] == acknowledged || excused)
}
