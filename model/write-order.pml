/*
 * One write that stalls, and a later write of the same key: rules C10 and C11 of docs/internals/protocol.md.
 * The two take different links to one owner, so they arrive in any order, or never. A relay is only a
 * longer link. Moves are in ownership.pml.
 *
 * Time is counted in ticks. The client's clock and the owner's have different origins. The margin
 * that the client takes off exists to make real clocks no worse than these. The owner's monotonic
 * clock misses the ticks for which it is suspended, and its wall clock does not.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TICKS 5
#define TERM 2
#define FIRST 0
#define LATER 1

mtype = { Unsent, OnItsWay, Waiting, AtStorage, Doubtful, Applied, Refused };

byte now;                      /* the client's clock */
byte monotonic = 10, wall = 20; /* the owner's */

/* ---- The owner's time, on its way to the client and as the client last heard it ---- */
bool telling, heard;
byte toldMonotonic, toldWall, heardMonotonic, heardWall, heardAt;

/* ---- The writes ---- */
mtype state[2] = Unsent;
byte dueMonotonic, dueWall;    /* the first write's deadline */
byte liveUntil;                /* the same, by the client's clock */
bool ended;                    /* its caller has heard "unknown" */
bool landed;                   /* storage has applied it */

#ifdef BUG_WALL_CLOCK_IGNORED
#define expired (monotonic >= dueMonotonic)
#else
#define expired (monotonic >= dueMonotonic || wall >= dueWall)
#endif

/* B2: a write keeps its claim until no attempt can land. */
#ifdef BUG_CLAIM_ENDS_AT_DEADLINE
#define claims(w) ((state[w] == AtStorage || state[w] == Doubtful) && !(w == FIRST && expired))
#else
#define claims(w) (state[w] == AtStorage || state[w] == Doubtful)
#endif

active proctype Time() {
end:
  do
  :: d_step { now < TICKS -> now++; wall++; monotonic++ }
  :: d_step { now < TICKS -> now++; wall++ }                     /* the owner is suspended */
  od
}

active proctype Client() {
end:
  do
  :: d_step { telling -> telling = false; heard = true;
       heardMonotonic = toldMonotonic; heardWall = toldWall; heardAt = now }
  :: d_step { heard && state[FIRST] == Unsent -> state[FIRST] = OnItsWay; liveUntil = now + TERM;
       dueMonotonic = heardMonotonic + liveUntil - heardAt;      /* C10: in the owner's clocks */
       dueWall = heardWall + liveUntil - heardAt }
#ifdef BUG_UNKNOWN_AT_ONCE
  :: d_step { state[FIRST] != Unsent && !ended -> ended = true }
#else
  :: d_step { state[FIRST] != Unsent && !ended && now >= liveUntil -> ended = true }      /* C10 */
#endif
  :: d_step { ended && state[LATER] == Unsent -> state[LATER] = OnItsWay }
  od
}

active proctype Owner() {
end:
  do
  :: d_step { !telling -> telling = true; toldMonotonic = monotonic; toldWall = wall }
  :: d_step { state[FIRST] == OnItsWay ->
#ifdef BUG_REMAINING_TIME
       dueMonotonic = monotonic + TERM; dueWall = wall + TERM;
#endif
       state[FIRST] = (expired -> Refused : Waiting) }
  :: d_step { state[LATER] == OnItsWay -> state[LATER] = Waiting }
  /* Writes that wait may pass each other (C5), so the deadline is checked at the last step. */
#ifdef BUG_CHECKED_ON_ARRIVAL_ONLY
  :: d_step { state[FIRST] == Waiting && !claims(LATER) -> state[FIRST] = AtStorage }
#else
  :: d_step { state[FIRST] == Waiting && !claims(LATER) && !expired -> state[FIRST] = AtStorage;
#if !defined(BUG_REMAINING_TIME) && !defined(BUG_WALL_CLOCK_IGNORED)
       assert(now < liveUntil)                  /* no write is taken up after its timeout */
#endif
     }
#endif
  :: d_step { state[FIRST] == Waiting && expired -> state[FIRST] = Refused }
  :: d_step { state[LATER] == Waiting && !claims(FIRST) -> state[LATER] = AtStorage }
#ifdef BUG_EXPIRY_REFUSES_A_DOUBT
  :: d_step { state[FIRST] == Doubtful && expired -> state[FIRST] = Refused }
#endif
  :: d_step { state[FIRST] == Refused -> assert(!landed) }           /* promise 3 */
  od
}

active proctype Storage() {
end:
  do
  :: d_step { (state[FIRST] == AtStorage || state[FIRST] == Doubtful) && !landed ->
       assert(state[LATER] != Applied);                                     /* promise 3 */
       landed = true }
  :: d_step { state[FIRST] == AtStorage -> state[FIRST] = Doubtful }        /* C6: it is resent */
  :: d_step { (state[FIRST] == AtStorage || state[FIRST] == Doubtful) && landed ->
       state[FIRST] = Applied }
  :: d_step { state[LATER] == AtStorage -> state[LATER] = Applied }
  od
}
