/*
 * The ways past a full closing (F8): the last lease is old, the writer is read-only, or the database
 * refuses an opening. No relay answers the writer. front-restores.pml has the closing itself.
 *
 * One key and two cache servers. A lease lasts TERM ticks of the machine's uptime.
 * The invariant: a hit is what SQL shows now.
 */
#define TERM 2
#define LAST_TICK 4
#define CLOSED 0
#define CLOSING 1 /* A state above this is a generation. */
#define LAST_GENERATION 3
#define NONE 255

byte uptime = 1, rows, state = 2, generations = 2;
byte openedHere = 2, tripwire, openedWire; /* These change only by a commit. */
byte lastLease;
bool stampSealed, leaseLock, stateLock, intent;

byte entry[2] = NONE, generation[2], until[2];

#define RUNS(s) (until[s] > uptime)
#ifdef BUG_STAMP_NEEDS_NO_SEAL
#define SEALED true
#else
#define SEALED stampSealed
#endif
#ifdef BUG_NO_TIME_IS_LONG_AGO
#define TIMED true
#else
#define TIMED (lastLease > 0)
#endif
#define LAPSED (SEALED && TIMED && lastLease + TERM <= uptime)
#ifdef BUG_LEASE_NEEDS_NO_ROW
#define IS_OPEN (state > CLOSING)
#else
#define IS_OPEN (state == openedHere)
#endif

active proctype invariant() {
  bool hit_is_fresh;
end:
  atomic {
    (RUNS(0) && entry[0] != NONE && entry[0] != rows) || (RUNS(1) && entry[1] != NONE && entry[1] != rows) ->
    assert(hit_is_fresh)
  }
}

active [2] proctype server() {
  byte me = _pid - 1, asked, found, time;
end:
  do
  :: atomic { !leaseLock -> leaseLock = true; asked = uptime; found = (IS_OPEN -> state : 0) }
     atomic {
       if
#ifndef BUG_TRIPWIRE_IGNORED
       :: found && openedWire != tripwire -> state = (state == found -> CLOSING : state); found = 0
#endif
       :: else
       fi;
       if :: time = uptime :: skip /* It cannot be read. */ fi;
#ifdef BUG_STAMP_OUTSIDE_THE_LOCK
       leaseLock = false
#endif
     }
     atomic {
       if
       :: found ->
          lastLease = time; stampSealed = true;
          entry[me] = (found == generation[me] -> entry[me] : NONE);
          generation[me] = found; until[me] = asked + TERM
       :: else
       fi;
#ifndef BUG_STAMP_OUTSIDE_THE_LOCK
       leaseLock = false;
#endif
       asked = 0; found = 0; time = 0
     }
  :: atomic { RUNS(me) && !intent && entry[me] == NONE -> entry[me] = rows }
  od
}

inline close() {
  atomic { !stateLock -> state = (state == CLOSED -> CLOSED : CLOSING); since = uptime; after = generations }
  atomic {
    !stateLock && (state == CLOSED || uptime >= since + TERM) ->
    state = (generations == after -> CLOSED : state); since = 0; after = 0
  }
}

active proctype writer() {
  byte since, after;
  intent = true;
  if
  :: atomic { !stateLock -> state = (!leaseLock && LAPSED -> CLOSED : state) }
     close();
     atomic { rows++; intent = false }
  :: atomic { !leaseLock -> leaseLock = true; since = uptime } /* It is read-only. */
     LAPSED || uptime >= since + TERM;
#ifdef BUG_LEASES_RESUME_BEFORE_THE_COMMIT
     leaseLock = false;
#endif
     atomic { rows++; tripwire++; intent = false; leaseLock = false; since = 0 }
  fi
}

active proctype relay() {
  byte since, after;
end:
  do
  :: close();
     atomic {
       if
       :: state == CLOSED && generations < LAST_GENERATION ->
          stateLock = true; generations++; state = generations; after = tripwire; since = uptime
       :: else -> goto end
       fi
     }
     atomic { lastLease = since; stampSealed = true; since = 0 }
     atomic {
       if
       :: openedHere = generations; openedWire = after
       :: state = CLOSED /* The database refuses the DDL. */
       fi;
       stateLock = false; after = 0
     }
  od
}

active proctype restore() {
  atomic { lastLease = 1; stampSealed = false }
}

active proctype clock() {
end:
  do
  :: atomic { uptime < LAST_TICK -> uptime++ }
  :: uptime == LAST_TICK -> uptime = LAST_TICK /* Whoever still sleeps has run out of model, and is not stuck. */
  od
}
