/*
 * What a fronted database's state proves (F1, F4, F8, F12, F13), although a restore sets each sequence
 * back at any moment, and any user takes advisory locks. front.pml takes these proofs for granted.
 *
 * One key, one writer, the relay and one cache server. Time passes in naps, and a lease lasts NAPS of them.
 * The invariant: a hit is what SQL shows now.
 */
#define NAPS 2
#define OPEN 3    /* A phase up to NAPS counts the naps that a closing has left. 0 is closed. */
#define LAST_OPENING 2
#define NONE 255

/* The catalog, which no restore of data sets back. */
byte opening = 1;

/* The sequences. The state is a phase, and the opening that it was worked out from. */
byte phase = OPEN, after = 1, secret = 1;
bool stateSealed = true, secretSealed = true;
byte receipt; /* The secret that it was made with. */

/* The writer's locks. An intent and a post are the secret that they were made with. */
byte intent, post;
bool someKeys, allKeys, openDdl;

byte rows, entry = NONE, label, generation, leaseLeft;
bool filling, slept[2];

#ifdef BUG_STATE_NEEDS_NO_SEAL
#define SEALED true
#else
#define SEALED stateSealed
#endif
#ifdef BUG_COUNT_OF_ANY_OPENING
#define COUNTS (phase != OPEN)
#else
#define COUNTS (phase != OPEN && after == opening)
#endif
#ifdef BUG_SECRET_NEEDS_NO_SEAL
#define SECRET secret
#else
#define SECRET (secretSealed -> secret : 0)
#endif
#define IS_OPEN (phase == OPEN && after == opening && SEALED)
#define HIT (leaseLeft > 0 && entry != NONE && label == generation)

active proctype invariant() {
  bool hit_is_fresh;
end:
  atomic { HIT && entry != rows -> assert(hit_is_fresh) }
}

/* Each turn of the loop holds the state's lock. */
inline close(me) {
  first = opening; seen = NONE;
  do
  :: atomic {
#ifndef BUG_NAP_COUNTS_UNSLEPT
       seen == NONE || seen == 0 || slept[me];
#endif
       if
       :: seen == 0 || opening != first || (COUNTS && phase == 0) -> first = 0; seen = 0; break
       :: else
       fi;
       if
#ifdef BUG_NAPS_SIDE_BY_SIDE_ADD_UP
       :: COUNTS && seen != NONE -> phase--
#else
       :: COUNTS && phase == seen -> phase--
#endif
       :: !COUNTS -> phase = NAPS; after = opening
       :: else
       fi;
       stateSealed = false; seen = phase; slept[me] = false
     }
  od
}

active proctype writer() {
  byte first, seen;
  if
  :: skip
  :: /* Its trigger cannot work out the key. */
#ifndef BUG_TRIGGER_HIDES_AN_ERROR
     openDdl = true; close(0);
#endif
     goto commit
  fi;
  someKeys = true;
  seen = SECRET;
  if
  :: atomic { seen != 0 -> intent = seen; seen = 0 }
  :: atomic { allKeys = true; seen = 0 } /* There is no secret, or another user has the key's lock. */
  fi;
  if
  :: phase == OPEN ->
     post = SECRET;
     if
#ifdef BUG_RECEIPT_OF_ANY_SECRET
     :: atomic { receipt != 0 -> post = 0; goto commit }
#endif
     :: atomic { post != 0 && receipt == post -> post = 0; goto commit }
     :: post = 0 /* It gives up. */
     fi
  :: else
  fi;
  close(0);
commit:
  rows++;
  atomic { intent = 0; someKeys = false; allKeys = false; openDdl = false }
}

active proctype relay() {
  byte first, seen;
end:
  do
  :: seen = (SECRET != 0 -> SECRET : NONE);
     atomic {
       if
       :: post != 0 && post == seen -> entry = NONE; filling = false; receipt = seen
       :: post != 0 && post != seen -> receipt = seen /* It unmasks nonsense, and drops that. */
#ifdef BUG_RECEIPT_OF_ANY_PROCESS
       :: post != 0 -> receipt = seen /* Another user has posted nonsense under the writer's ticket. */
#endif
       :: post == 0
       fi;
       seen = 0
     }
  :: atomic {
#ifdef BUG_SECRET_DRAWN_UNDER_AN_INTENT
       !secretSealed && secret < 3;
#else
       !secretSealed && secret < 3 && !someKeys;
#endif
       secret++; secretSealed = true
     }
  :: close(1); /* Or another writer, or DDL. */
     atomic {
       if
       :: COUNTS && phase == 0 && !openDdl && opening < LAST_OPENING ->
          opening++; after = opening; phase = OPEN; stateSealed = true
       :: skip
       fi
     }
  od
}

active proctype filler() {
  byte value, under, probed;
  bool free;
end:
  do
  :: atomic { leaseLeft > 0 && !HIT -> filling = true; under = generation }
     atomic { free = !allKeys; probed = SECRET }
     atomic { free = free && probed != 0 && probed != intent; probed = 0 }
     value = rows;
     atomic {
       if
       :: free && filling -> entry = value; label = under
       :: else
       fi;
       filling = false; free = false; value = 0; under = 0
     }
  od
}

active proctype time() {
end:
  do
  :: atomic { IS_OPEN -> generation = after; leaseLeft = NAPS }
  :: atomic { leaseLeft = (leaseLeft > 0 -> leaseLeft - 1 : 0); slept[0] = true; slept[1] = true }
  od
}

active proctype restore() {
  byte dumpedPhase, dumpedAfter;
  if
  :: atomic { dumpedPhase = phase; dumpedAfter = after }
     atomic { phase = dumpedPhase; after = dumpedAfter; stateSealed = false; dumpedPhase = 0; dumpedAfter = 0 }
  :: atomic { secret = 2; secretSealed = false } /* From a dump of an earlier schema. */
  fi
}
