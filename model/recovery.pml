/*
 * Controllers that have lost their mark choose a database: rule H9 of docs/protocol.md.
 *
 * Host 0 is the first primary, and host 1 its standby, which may lag. A primary may stop and boot
 * again as it was. A fail-over may be given up after its life has begun. One server makes two
 * writes, and may restart. The operator gives up only a host that was not in use last.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

bool primary[2], up[2];
byte life[2], count[2], writes[2];
byte inUse, acknowledged, markLife, markCount;

#define usable(h) (up[h] && primary[h])
#define covers(h) (life[h] >= markLife && count[h] >= markCount)
#define hasAllOf(h, other) (life[h] == life[other] && count[h] >= count[other])

active proctype Cluster() {
  byte chosen;
  bool givesUpAny;
  d_step { primary[0] = true; up[0] = true; up[1] = true }
  do
  :: d_step { usable(inUse) && acknowledged < 2 ->
       count[inUse]++; writes[inUse]++; acknowledged++;
       markLife = life[inUse]; markCount = count[inUse] }
  :: d_step { up[0] && !primary[1] -> count[1] = count[0]; writes[1] = writes[0] }
  :: d_step { !up[0] -> primary[1] = true }
  :: d_step { inUse == 0 && usable(1) && writes[1] == acknowledged -> life[1] = 1 }
  :: d_step { life[1] == 1 && usable(1) && writes[1] == acknowledged -> inUse = 1 }
  :: up[0] = !up[0]
  :: up[1] = !up[1]
  :: d_step { markLife = 0; markCount = 0 }  /* the server restarts */
  :: usable(0) || usable(1) -> break         /* the controllers are lost */
  od;

  /* An operator who errs is covered only by what a live server knows. */
  if :: markCount > 0 -> givesUpAny = true :: skip fi;
  if :: usable(0) -> chosen = 0 :: usable(1) -> chosen = 1 fi;
#ifdef BUG_FENCE_BEFORE_CHECK
  count[chosen]++;
#endif
end:
  if
#if defined(BUG_FIRST_PRIMARY_TAKEN)
  :: up[1 - chosen] && (chosen == 0 || !usable(0))
#elif defined(BUG_TIE_GOES_BY_ORDER)
  :: up[1 - chosen] && (life[chosen] == life[1 - chosen] || hasAllOf(chosen, 1 - chosen))
#elif defined(BUG_LATEST_LIFE_TAKEN)
  :: up[1 - chosen] && (life[chosen] > life[1 - chosen] || hasAllOf(chosen, 1 - chosen))
#else
  :: up[1 - chosen] && hasAllOf(chosen, 1 - chosen)
#endif
#ifdef BUG_SILENT_HOST_IGNORED
  :: !up[1 - chosen]
#else
  :: !up[1 - chosen] && (chosen == inUse || givesUpAny)
#endif
  fi;
#ifndef BUG_SERVERS_NOT_HEARD
endHeard:
  covers(chosen);
#endif
  assert(writes[chosen] == acknowledged)
}
