/*
 * A group goes on from an old copy of a disk after its witnesses were made to forget, and disks of
 * the history that was given up then return: rule G16 of docs/internals/protocol.md.
 *
 * Each history is a cluster id and the term of its last entry. A bid leaps by one or two. A disk is
 * let in if it has the cluster's id (I1) and its log reaches what the witnesses remember, which
 * admission.pml covers. No clock takes part.
 *
 * ancestry.pml has a cluster that goes back with no operator, and so keeps its id.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TERMS 8
#define IDS 4

byte id = 1, term = 1;        /* of the history that runs */
byte drawn = 1;               /* the ids that exist: a random one is new */
byte copyId = 1, copy = 1;    /* a copy of some history's disk */
byte lostId, lost;            /* a disk of any history that was given up */
byte acknowledged = 1;        /* the witnesses' memory */

inline bid() {
  if
  :: term = term + 1
  :: term = term + 2
  fi;
  acknowledged = term
}

active proctype group() {
end:
  do
  :: atomic { term < TERMS -> bid() }
  :: atomic { copyId = id; copy = term }
  :: atomic {
       drawn < IDS && copy < TERMS ->
       if
       :: lostId = id; lost = term
       :: skip                /* an earlier one is kept in mind */
       fi;
       drawn++;
#if defined(BUG_ID_KEPT)
       id = copyId;
#elif defined(BUG_ID_COUNTED_UP)
       id = copyId + 1;       /* two recoveries from one copy then share an id */
#else
       id = drawn;
#endif
       term = copy;
       bid()
     }
  :: assert(lostId != id || lost < acknowledged)
  od
}
