/*
 * Rules G17 and G18 in docs/internals/protocol.md: a replica's files go only with proof that their
 * acknowledged writes live on. A group that the plan does not know stops the cluster, and so does
 * an entry that its group lacked when it ended.
 *
 * Group 0 is there from the start, and group 1 is made later. One node, the keeper, holds a replica
 * of each until it goes away. A snapshot of all other machines is taken while they run, and they may
 * go back to it. A log is the last index of each of its eras, and separately the set of its writes,
 * which no rule may look at.
 *
 * With FORMER, the groups were retired before 0.4.1, and the controllers' log stands in for their ends.
 * A rollback need lose none of its entries, so any leap since the keeper's entry stops the cluster.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define ERAS 3
#define WRITES 2
#define UNKNOWN 0
#define PLANNED 1
#define RETIRED 2             /* it gave its data to other groups, in the era that it is in */
#define ENDED 3               /* the plan gave it up, since it had no data and did not answer */

typedef History { byte stage[2], era[2], index[2], ends[2 * ERAS], writes[2], log[ERAS] };
History now, copy;

byte markEra[2], markIndex[2], kept[2];   /* the keeper's disk */
byte sinceEra, sinceIndex;                /* the last that it heard of the controllers' log */
bool open[2];
byte eras = 1, written;
bool away, copied, wentBack, halted, logged;

#define hasMark(g) (markIndex[g] <= now.ends[g * ERAS + markEra[g]])
#define livesOn(g) ((kept[g] & now.writes[g]) == kept[g])

#ifdef BUG_FIRST_POSITION_KEPT
#define isNews(g) (markIndex[g] == 0 || markEra[g] != now.era[g])
#else
#define isNews(g) true
#endif

#ifdef BUG_LEADERS_WORD_IS_PROOF
#define confirms(g) true
#else
#define confirms(g) hasMark(g)
#endif

#ifdef BUG_ANY_RETIREMENT_IS_PROOF
#define gaveAway(g) (now.stage[g] == RETIRED)
#elif defined(BUG_ANY_END_IS_PROOF)
#define gaveAway(g) (now.stage[g] == ENDED || now.era[g] == markEra[g])
#else
#define gaveAway(g) (now.stage[g] == RETIRED && now.era[g] == markEra[g])
#endif

#ifdef BUG_ENDED_GROUP_UNEXAMINED
#define endCovers(g) true
#elif defined(BUG_END_HAS_ONLY_ITS_LAST_ENTRY)
#define endCovers(g) (markEra[g] < now.era[g] || hasMark(g))
#elif defined(BUG_ONLY_A_LOST_ENTRY_STOPS)
#define endCovers(g) (sinceIndex <= now.log[sinceEra])
#elif defined(FORMER)
#define endCovers(g) (sinceEra == now.era[0])
#else
#define endCovers(g) hasMark(g)
#endif

#ifdef FORMER
#define looksLikeARollback (wentBack || sinceEra != now.era[0])
#else
#define looksLikeARollback wentBack
#endif

inline assign(to, from) {
  for (i : 0 .. 1) {
    to.stage[i] = from.stage[i]; to.era[i] = from.era[i];
    to.index[i] = from.index[i]; to.writes[i] = from.writes[i]
  };
  for (i : 0 .. 2 * ERAS - 1) { to.ends[i] = from.ends[i] };
  for (i : 0 .. ERAS - 1) { to.log[i] = from.log[i] };
  i = 0
}

inline leap() { now.era[0] = eras; now.era[1] = eras; eras++ }

inline destroy() { assert(livesOn(g)); kept[g] = 0; open[g] = false }

active proctype cluster() {
  byte g, i;
  now.stage[0] = PLANNED;
end:
  do
  :: g = 1 - g
  :: d_step { now.stage[g] == UNKNOWN && !halted -> now.stage[g] = PLANNED }
  :: d_step {
       now.stage[g] == PLANNED && written < WRITES && !halted ->
       now.index[g]++; now.ends[g * ERAS + now.era[g]] = now.index[g];
       now.writes[g] = now.writes[g] | 1 << written; written++;
       if
       :: !away ->
          kept[g] = now.writes[g]; open[g] = true;
          if
          :: isNews(g) -> markEra[g] = now.era[g]; markIndex[g] = now.index[g]
          :: else
          fi
       :: else
       fi
     }
  :: d_step { now.stage[g] == PLANNED && !halted -> now.stage[g] = RETIRED }
  :: d_step { now.stage[g] == PLANNED && now.writes[g] == 0 && !halted -> now.stage[g] = ENDED }
  :: d_step { !copied -> assign(copy, now); copied = true }
#ifdef FORMER
  :: d_step {
       !logged && !away -> logged = true;
       sinceEra = now.era[0]; now.log[sinceEra]++; sinceIndex = now.log[sinceEra]
     }
#endif
  :: away = true
  :: d_step { eras < ERAS -> leap() }     /* all crash, and resume without a leader */
  :: d_step { copied && away && !wentBack && eras < ERAS -> assign(now, copy); leap(); wentBack = true }
  :: d_step {                 /* the keeper is heard, and its replica is to be overwritten or deleted */
       away && open[g] && !halted ->
       if
       :: now.stage[g] == PLANNED && confirms(g) -> destroy()
       :: now.stage[g] > PLANNED && gaveAway(g) -> destroy()
       :: now.stage[g] > PLANNED && !gaveAway(g) && endCovers(g) -> open[g] = false   /* it is set aside */
#ifdef BUG_UNKNOWN_GROUP_IGNORED
       :: now.stage[g] == UNKNOWN -> skip
#endif
#ifdef BUG_KEYLESS_GROUP_UNEXAMINED
       :: now.stage[g] == PLANNED && now.writes[g] == 0 -> skip
#endif
       :: else -> halted = true; assert(looksLikeARollback)
       fi;
       assert(halted || livesOn(g))
     }
  od
}
