/*
 * Controllers that have lost their level choose a database: rule H9 of docs/internals/postgres-history.md.
 *
 * Host 0 is the first primary, and host 1 its standby, which may lag. A primary may stop and boot
 * again as it was. A fail-over may be given up after its life has begun. One server makes two
 * writes, and may restart. The operator gives up only a host that was not in use last.
 * The standby shows only what it has replayed. Once it has received every write, the primary may be
 * rolled back, and the standby then follows it no further.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

bool primary[2], up[2];
byte life[2], count[2], writes[2];
byte received;
bool rolledBack, stampReceived, stampShown;
byte inUse, acknowledged, levelLife, markCount;

#define usable(h) (up[h] && primary[h])
#define covers(h) (life[h] >= levelLife && count[h] >= markCount)
#define follows (up[0] && !primary[1] && !rolledBack)
#ifdef BUG_ONLY_REPLAYED_COUNTS
#define isCleared(h) true
#else
#define isCleared(h) (primary[h] || stampShown)
#endif
#define hasAllOf(h, other) (life[h] == life[other] && count[h] >= count[other] && isCleared(other))

inline replay() { count[1] = received; writes[1] = received; stampShown = stampReceived }

active proctype Cluster() {
  byte chosen;
  bool givesUpAny;
  d_step { primary[0] = true; up[0] = true; up[1] = true }
  do
  :: d_step { usable(inUse) && acknowledged < 2 && !rolledBack ->
       count[inUse]++; writes[inUse]++; acknowledged++;
       levelLife = life[inUse]; markCount = count[inUse] }
  :: d_step { follows -> received = count[0] }
  :: d_step { !primary[1] -> replay() }
  :: d_step { !up[0] && !primary[1] -> replay(); primary[1] = true }
  :: d_step { !primary[1] && !rolledBack && received == acknowledged && count[0] > 0 ->
       rolledBack = true; count[0]--; writes[0]-- }
#ifdef BUG_EARLIER_STAMP_WILL_DO
  :: d_step { follows -> received = count[0]; stampReceived = true }
#endif
  :: d_step { inUse == 0 && usable(1) && writes[1] == acknowledged -> life[1] = 1 }
  :: d_step { life[1] == 1 && usable(1) && writes[1] == acknowledged -> inUse = 1 }
  :: up[0] = !up[0]
  :: up[1] = !up[1]
  :: d_step { levelLife = 0; markCount = 0 }  /* the server restarts */
  :: usable(0) || usable(1) -> break         /* the controllers are lost */
  od;

  /* An operator who errs is covered only by what a live server knows. */
  if :: markCount > 0 -> givesUpAny = true :: skip fi;
  if :: usable(0) -> chosen = 0 :: usable(1) -> chosen = 1 fi;
  if
  :: follows -> received = count[0]; stampReceived = true; replay()  /* the fresh commit */
  :: skip
  fi;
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
  :: !up[1 - chosen] && ((chosen == inUse && !rolledBack) || givesUpAny)
#endif
  fi;
#ifndef BUG_SERVERS_NOT_HEARD
endHeard:
  covers(chosen);
#endif
  assert(writes[chosen] == acknowledged)
}
