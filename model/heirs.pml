/*
 * Which cluster a running client may follow: rule I3 of docs/internals/protocol.md.
 *
 * A cluster is founded empty or from a backup, in another's place or beside it, and any cluster may
 * come to have the client's addresses. The client hears its own cluster whenever that is at work.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define CLUSTERS 4
#define NONE 255

byte made = 1, ours;
byte origin[CLUSTERS];        /* what a cluster's id says */
byte ban[CLUSTERS];           /* the last ban that it has, or 0 */
byte seen = 1;                /* the last ban that the client has made */
byte givenUp[CLUSTERS];       /* the last ban that had been made when it was founded */
bool beside[CLUSTERS];        /* the client has heard its own cluster at work since then */

#ifdef BUG_ANY_SUCCESSOR_FOLLOWED
#define isHeir(c) true
#else
#define isHeir(c) (origin[c] == ours)
#endif

#ifdef BUG_ANY_HEIR_FOLLOWED
#define isSuccessor(c) true
#else
#define isSuccessor(c) (!beside[c])
#endif

active proctype World() {
  byte c;
  d_step { ban[0] = 1; origin[0] = NONE };
end:
  do
  :: c = (c + 1) % made
  :: d_step { made < CLUSTERS -> origin[made] = NONE; givenUp[made] = seen; made++ }  /* 'create' */
  :: d_step { made < CLUSTERS ->                                                      /* 'restore' */
       origin[made] = c; ban[made] = ban[c]; givenUp[made] = seen; made++ }
  :: d_step { seen < 3 ->
       seen++; ban[ours] = seen;
       for (c : 0 .. made - 1) { beside[c] = true };
       c = 0 }
  :: d_step { c != ours && isHeir(c) && isSuccessor(c) ->
       assert(ban[c] > 0);            /* it has the client's data */
       assert(givenUp[c] == seen);    /* and lacks only what its founder chose to give up */
       ours = c }
  od
}
