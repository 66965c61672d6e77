/*
 * A fronted key's value is in memory only if the primary's disk and the standby have it (F5).
 *
 * A value is the position of its commit in the log. A writer may turn asynchronous at any moment before
 * its commit, so nothing is known of when that is flushed. front.pml shows that an entry is fresh.
 *
 *   ALONE   there is no standby
 */
#define NONE 255
#define LAST 4

byte logged, flushed, replicated, value;
byte entry = NONE, firstSight = NONE;
bool intent, filling, seenAsynchronous;

#ifdef ALONE
#define SURVIVES flushed
#else
#define SURVIVES replicated
#endif
#if defined(ALONE) && defined(BUG_DISK_IS_NO_STANDBY)
#define REACHED NONE
#else
#define REACHED SURVIVES
#endif
#if defined(BUG_JUDGED_BY_THE_FLUSH)
#define WRITTEN flushed
#elif defined(BUG_TRUSTS_THE_WRITERS_SETTING)
#define WRITTEN (seenAsynchronous -> logged : flushed)
#else
#define WRITTEN logged
#endif

active proctype database() {
end:
  do
  :: atomic { logged < LAST -> logged++ } /* Any other record. */
  :: flushed = logged
#ifndef ALONE
  :: atomic { replicated < flushed -> replicated++ }
#endif
  od
}

active proctype writer() {
  bool asynchronous;
end:
  do
  :: atomic {
       if :: asynchronous = true :: asynchronous = false fi;
       intent = true; seenAsynchronous = seenAsynchronous || asynchronous
     }
     atomic { /* The drop, after which none of our code runs. */
       entry = NONE; filling = false;
#ifndef BUG_DROP_KEEPS_SIGHT
       firstSight = NONE
#endif
     }
     if :: asynchronous = true :: skip fi;
     atomic {
       if
       :: logged < LAST -> logged++; value = logged; flushed = (asynchronous -> flushed : logged)
       :: skip /* It aborts. */
       fi
     }
     intent = false
  od
}

active proctype owner() {
  bool free, flushes, entry_survives;
  byte written, reached, got;
end:
  do
  :: atomic { entry == NONE -> filling = true }
#ifdef BUG_POSITION_BEFORE_PROBE
     written = WRITTEN; free = !intent;
#else
     free = !intent; written = WRITTEN;
#endif
     atomic {
       if :: flushes = true :: skip /* The database is read-only. */ fi;
       reached = REACHED;
#ifdef ALONE
       reached = (flushes && reached < written -> written : reached)
#endif
     }
     got = value;
     atomic { flushed = (flushes && flushed < written -> written : flushed); flushes = false } /* The fill commits. */
     if /* It may wait a moment for the standby, and ask again. */
#ifdef BUG_WAIT_IS_PROOF
     :: reached = written
#else
     :: reached = REACHED
#endif
     :: skip
     fi;
     atomic {
       if
       :: free && filling ->
          firstSight = (firstSight == NONE -> written : firstSight);
          if :: reached >= firstSight -> entry = got; firstSight = NONE :: else fi
       :: else
       fi;
       if :: entry != NONE && entry > SURVIVES -> assert(entry_survives) :: else fi;
       filling = false; free = false; written = 0; reached = 0; got = 0
     }
  od
}
