/*
 * Which cluster a running client may follow: rule I3 of docs/internals/protocol.md.
 *
 * A cluster is founded empty or from a backup, at the controllers' addresses or elsewhere. The one
 * that had those addresses is then out of work. A cluster from elsewhere may later come to have the
 * client's addresses, under any clock. One that an operator founded in place and then gave up, to
 * go back to the former one, is not started there again.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define CLUSTERS 4
#define NONE 255

byte made = 1, ours;
byte atWork;                  /* the cluster that has the controllers' addresses */
byte origin[CLUSTERS];        /* what a cluster's id says */
bool inPlace[CLUSTERS];       /* and that too */
bool abandoned[CLUSTERS];
byte ban[CLUSTERS];           /* the last ban that it has, or 0 */
byte seen = 1;                /* the last ban that the client has made */
byte givenUp[CLUSTERS];       /* the last ban that had been made when it was founded */

#ifdef BUG_ANY_SUCCESSOR_FOLLOWED
#define isHeir(c) true
#else
#define isHeir(c) (origin[c] == ours)
#endif

#ifdef BUG_ANY_HEIR_FOLLOWED
#define isSuccessor(c) true
#else
#define isSuccessor(c) inPlace[c]
#endif

inline found(from, here) {
  origin[made] = from; givenUp[made] = seen; inPlace[made] = here;
  atWork = (here -> made : atWork);
  made++
}

active proctype World() {
  byte c;
  bool here;
  d_step { ban[0] = 1; origin[0] = NONE };
end:
  do
  :: c = (c + 1) % made
  :: here = !here
  :: d_step { made < CLUSTERS -> found(NONE, here) }                            /* 'create' */
  :: d_step { made < CLUSTERS -> ban[made] = ban[c]; found(c, here) }           /* 'restore' */
  :: d_step { atWork != ours ->                                                 /* going back */
       for (c : 0 .. made - 1) { abandoned[c] = inPlace[c] && c != ours };
       atWork = ours; c = 0 }
  :: d_step { atWork == ours && seen < 3 -> seen++; ban[ours] = seen }
  :: d_step { c != ours && !abandoned[c] && isHeir(c) && isSuccessor(c) ->
       assert(ban[ours] == 0 || ban[c] > 0);  /* it has the client's data */
       assert(givenUp[c] == seen);            /* and lacks only what its founder chose to give up */
       ours = c }
  od
}
