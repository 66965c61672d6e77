/*
 * The last write of a client that is killed: rule C14 of docs/internals/protocol.md. Three clients
 * write, each over a link of its own, and messages arrive at any time. A relay is only a longer link.
 * The first client may be killed at any moment. Its write must never land on one that began later.
 *
 * Writes that wait take their turns in any order, since batches that share a key may pass each other
 * (C5). They may also end in a conflict, which counts as a write. No write has a version, so each may
 * be an `ifAbsent`. The range may pass to a new tenure, which remembers nothing. A write of another
 * key may share the key's place in the owner's table. No deadline is modelled: C14 needs none.
 *
 * The owner's clock is a count of its steps, which may stand still. Each BUG_ name breaks one rule,
 * and `check` requires that an assertion then fails.
 */

#define N 3
#define DOOMED 0
#define NOBODY 9
#define TICKS 2

mtype = { Unsent, OnItsWay, Waiting, Claiming, Ended };

/* ---- The clients ---- */
mtype state[N] = Unsent;
bool killed;
bool beganLater[N];            /* than the kill */
byte told, heard[N];           /* readings of the owner's clock: on its way to DOOMED, and last heard */
byte carried[N];               /* the reading that a write carries */
byte answer;                   /* the reading that DOOMED's answer to a roll call carries */

/* ---- The owner ---- */
byte now = 1;
byte arrived[N];
byte proven[N];                /* the client was alive at this time */
byte lastRival;                /* the latest arrival of a write that has had its turn */
byte guardedSince;
byte holder = NOBODY;
byte needed;                   /* what the holder of the claim must prove */
bool moved, collided, refused;

bool protected;                /* a write that began after the kill has been answered */

#define max(a, b) ((a) > (b) -> (a) : (b))
#ifdef BUG_NEW_TENURE_TRUSTS
#define bar lastRival
#else
#define bar max(lastRival, guardedSince)
#endif
#ifdef BUG_SAME_READING_SUFFICES
#define proves(w, time) (proven[w] >= (time))
#else
#define proves(w, time) (proven[w] > (time))
#endif

inline note(w) {
#ifdef BUG_READING_NOTED_FOR_ARRIVAL
  lastRival = max(lastRival, carried[w])
#else
  lastRival = max(lastRival, arrived[w])
#endif
}

inline land(w) {
  assert(w != DOOMED || !protected);                                         /* promise 3 */
  protected = protected || beganLater[w];
  state[w] = Ended;
  note(w)
}

active proctype Doomed() {
end:
  do
  :: d_step { !killed && told > 0 -> heard[DOOMED] = told; answer = told; told = 0 }
  :: d_step { !killed && state[DOOMED] == Unsent -> state[DOOMED] = OnItsWay;
       carried[DOOMED] = heard[DOOMED] }
  :: d_step { !killed -> killed = true }
  od
}

/* These live, so they can prove any time. */
active [2] proctype Rival() {
  d_step { state[_pid] = OnItsWay; beganLater[_pid] = killed; proven[_pid] = TICKS + 1 }
}

active proctype Owner() {
  byte w;
end:
  do
  :: d_step { now < TICKS -> now++ }
  :: d_step { told == 0 -> told = now }                            /* a pong, or a roll call */
  :: d_step { answer > 0 ->
#ifdef BUG_ANY_ANSWER_PROVES
       answer = now;
#endif
       proven[DOOMED] = max(proven[DOOMED], answer); answer = 0 }
  :: d_step { !collided -> collided = true;
#ifdef BUG_PLACE_IS_OVERWRITTEN
       lastRival = 0
#else
       lastRival = now
#endif
     }
  :: d_step { !moved -> moved = true; lastRival = 0; guardedSince = now;
       if :: holder != NOBODY -> state[holder] = Waiting; holder = NOBODY :: else fi }
  :: atomic {
       if :: w = 0 :: w = 1 :: w = 2 fi;
       if
       :: state[w] == OnItsWay -> state[w] = Waiting; arrived[w] = now;
            proven[w] = max(proven[w], carried[w]);
#ifdef BUG_CHECKED_ON_ARRIVAL_ONLY
            proven[w] = (proves(w, bar) -> TICKS + 1 : proven[w])
#endif
       :: state[w] == Waiting && holder == NOBODY -> state[w] = Claiming; holder = w; needed = bar
#ifdef BUG_ROLL_CALL_KEEPS_NO_CLAIM
       :: state[w] == Waiting && holder == DOOMED -> land(w)
#endif
       :: holder == w && proves(w, needed) -> land(w); holder = NOBODY;
            /* C5: a follower goes to storage with it. */
            if
#ifdef BUG_FOLLOWER_UNCHECKED
            :: state[DOOMED] == Waiting -> land(DOOMED)
#else
            :: state[DOOMED] == Waiting && proves(DOOMED, bar) -> land(DOOMED)
#endif
            :: skip
            fi
       /* Only a commit's last write is ever read, so the one before it needs no proof. */
       :: holder == DOOMED && state[w] == Waiting -> state[DOOMED] = Ended; note(DOOMED);
            land(w); holder = NOBODY
       :: holder == w && w != DOOMED -> protected = protected || beganLater[w];   /* a conflict */
#ifndef BUG_CONFLICT_NOT_NOTED
            note(w);
#endif
            state[w] = Ended; holder = NOBODY
       /* The roll call took too long. A live client sends the write again. */
       :: holder == w && w == DOOMED && !refused -> refused = true; state[w] = Unsent; holder = NOBODY
       :: else
       fi;
       w = 0
     }
  od
}
