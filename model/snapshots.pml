/*
 * One read of two keys while they are written: rules S1 to S4, S8, R9 and B1 of docs/internals/protocol.md.
 * That an entry is storage's latest is the result of ownership.pml, and that a leased copy is, of
 * read-leases.pml. Both are taken for granted here.
 *
 * Time is a counter that goes up whenever somebody reads a clock, so no two readings tie. The owner
 * and the client read the same counter, but only an age passes between them. Ages are exact, which
 * is the worst case: the drift margin exists to make real ones no larger. The reader gives up after
 * ROUNDS, so the model says nothing of S5, which only makes a read end.
 *
 * A value is the number of its write, and 0 is absence. Variants:
 *
 *   BATCHES    both keys have one owner, which answers hits in one frame and takes batches
 *   DEPUTIES    a server that is not the owner may answer, from storage
 *   HINTS      an entry may become a hint, and be confirmed later, as in a move
 *   OVERLAPS   a key is read while it is marked
 *   LEASES     the client may hold a leased copy of the first key
 *   REPEATERS  a repeater may answer for the first key from a leased copy; not with LEASES
 *   WARRANTIES a hit of the first key may come with a warranty, and its range may be released
 *
 * Each BUG_ name breaks one rule, and `check` requires that the assertion then fails.
 */

#ifndef WRITES
#define WRITES 3
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#define min(a, b) (a < b -> a : b)
#define stateBit(x, y) (1 << ((x) * (WRITES + 1) + (y)))

mtype = { Idle, Sent, Answered };

byte now = 1;

/* ---- Storage ---- */
byte stored[2];
byte stamp[2];                /* the key's last write, a delete included */
byte writes;

/* ---- Only for the check: the states of the two keys since the read began ---- */
byte truth[2];
int statesSeen;
bool reading;

/* ---- Owner ---- */
bool marked[2];
bool cached[2] = true;
byte entrySince[2];
byte lastEnded[2];            /* S2: when the key's last write ended */
bool hinted[2];
byte hint[2];
byte pending, pendingSeen;    /* C5: the write that is out, and when storage first showed it */

byte warrantedUntil;          /* S8, all for the first key */
bool blocked, releasing;

/* ---- Deputy: the last stamp that it saw of each key, and since when ---- */
byte sighted[2] = 255;
byte sightedSince[2];

/* ---- On the wire ---- */
mtype call[2] = Idle;
byte answer[2], age[2];
bool simultaneous;
byte warranty;

/* ---- Client ---- */
bool leased[2];
byte copySince[2];
bool answered[2];
byte got[2], from[2], upTo[2], sentAt;
bool together;

/* ================================ Writes ================================ */

inline mark(k) { marked[k] = true; cached[k] = false; leased[k] = false; copySince[k] = 0 }

/* A key that is only a hint here was written by another server, and the hint stays. */
inline endWrite(k) {
  now++; marked[k] = false; lastEnded[k] = now;
  cached[k] = !hinted[k]; entrySince[k] = (hinted[k] -> entrySince[k] : now)
}

inline noteTruth() { statesSeen = (reading -> statesSeen | stateBit(truth[0], truth[1]) : 0) }

/* One step, since a longer mark only withholds answers, and a later end only makes them younger. */
inline write(k, what) {
  mark(k); writes++; stored[k] = what; stamp[k] = writes; truth[k] = stored[k]; noteTruth(); endWrite(k)
}

#ifdef WARRANTIES
#define maySend(k) (k == 1)
#else
#define maySend(k) true
#endif

active [2] proctype Writer() {
  byte k = _pid;
end:
  do
  :: d_step { maySend(k) && !marked[k] && writes < WRITES -> write(k, writes) }
  :: d_step { maySend(k) && !marked[k] && writes < WRITES && stored[k] != 0 -> write(k, 0) }
  od
}

#ifdef WARRANTIES
#define TERM 4
#define outwait(time) now = (now < time -> time : now)

/* Writes the first key: as its owner, or as the next owner once the range has been released. */
active proctype WaitingWriter() {
  byte due;
end:
  do
  :: d_step { writes < WRITES -> blocked = true; due = warrantedUntil };
     d_step {
#ifndef BUG_WRITE_IGNORES_WARRANTY
       outwait(due);
#endif
       if :: writes < WRITES -> write(0, writes) :: else fi; blocked = false; due = 0 }
  :: d_step { writes < WRITES -> releasing = true; due = warrantedUntil };
     d_step {
#ifndef BUG_RELEASE_IGNORES_WARRANTY
       outwait(due);
#endif
       if :: writes < WRITES -> write(0, writes) :: else fi; due = 0 };
     skip; break
  od
}
#endif

#ifdef OVERLAPS
/* A write of the first key in three steps, between which its readers ask storage (C5). */
active proctype SlowWrite() {
end:
  do
  :: d_step { !marked[0] && writes < WRITES -> mark(0); writes++; pending = writes };
     d_step { stored[0] = pending; stamp[0] = pending; truth[0] = pending; noteTruth() };
     d_step { endWrite(0);
       entrySince[0] = (pendingSeen != 0 -> pendingSeen : entrySince[0]);
       pending = 0; pendingSeen = 0 }
  od
}
#endif

#ifdef BATCHES
active proctype Batch() {
end:
  do
  :: d_step { !marked[0] && !marked[1] && writes < WRITES -> writes++; mark(0); mark(1);
#ifdef BUG_BATCH_LEAVES_AN_ENTRY
       cached[1] = true; hint[1] = stored[1]
#endif
     };
     d_step { truth[0] = writes; truth[1] = writes; noteTruth();
       stored[0] = writes; stamp[0] = writes;
#ifndef BUG_TORN_BATCH
       stored[1] = writes; stamp[1] = writes                      /* B1: one step */
#endif
     };
     d_step { stored[1] = writes; stamp[1] = writes };
     d_step { endWrite(0) };                                      /* One entry after the other. */
     d_step { endWrite(1) }
  od
}
#endif

/* ================================ Servers ================================ */

#ifdef BUG_BATCH_LEAVES_AN_ENTRY
#define entry(k) (marked[k] -> hint[k] : stored[k])
#else
#define entry(k) stored[k]
#endif

#define reply(k, what, since) call[k] = Answered; answer[k] = what; age[k] = now - since

#ifdef BUG_ABSENCE_HAS_NO_STAMP
#define stampOf(k) stored[k]
#else
#define stampOf(k) stamp[k]                                       /* S2 */
#endif

inline sight(k) {
  if
  :: sighted[k] != stampOf(k) -> now++; sighted[k] = stampOf(k); sightedSince[k] = now
  :: else
  fi
}

active [2] proctype Server() {
  byte k = _pid % 2;
end:
  do
  :: d_step { call[k] == Sent && cached[k] -> reply(k, entry(k), entrySince[k]) }

  /* A miss. Whether the entry was evicted earlier or just now makes no difference. */
  :: d_step { call[k] == Sent && !marked[k] ->
#ifdef BUG_FILL_IGNORES_WRITES
       reply(k, stored[k], 0)
#else
       reply(k, stored[k], lastEnded[k])                          /* S2 */
#endif
     }

#ifdef OVERLAPS
  :: d_step { call[k] == Sent && marked[k] && stored[k] != pending -> reply(k, stored[k], lastEnded[k]) }
  :: d_step { call[k] == Sent && marked[k] && stored[k] == pending ->
#ifdef BUG_NEW_VALUE_KEEPS_AGE
       reply(k, stored[k], lastEnded[k])
#else
       now++; pendingSeen = (pendingSeen == 0 -> now : pendingSeen); reply(k, stored[k], pendingSeen)
#endif
     }
#endif

#ifdef DEPUTIES
  /* It reads storage, for another client before this read, or for this one. */
  :: d_step { !reading && sighted[k] == 255 -> sight(k) }
  :: d_step { call[k] == Sent -> sight(k); reply(k, stored[k], sightedSince[k]) }
#endif

#ifdef HINTS
  :: d_step { cached[k] -> cached[k] = false; hinted[k] = true; hint[k] = stored[k] }
  :: d_step { hinted[k] && !marked[k] && hint[k] == stored[k] ->  /* L9 */
       hinted[k] = false; cached[k] = true; hint[k] = 0;
#ifndef BUG_ABSENT_HINT_KEEPS_AGE
       entrySince[k] = (stored[k] == 0 -> lastEnded[k] : entrySince[k])  /* S2 */
#endif
     }
#endif

#ifdef LEASES
  :: d_step { k == 0 && !leased[k] && !marked[k] -> now++; leased[k] = true; copySince[k] = now }
#endif
  od
}

#ifdef REPEATERS
#ifdef BUG_LEASED_ABSENCE_KEEPS_AGE
#define leasedSince since
#else
#define leasedSince (found == 0 -> now : since)                   /* R9 */
#endif

/* The owner looks the key up, and later grants the lease if the version is the same. */
active proctype Repeater() {
  byte found, since;
end:
  do
  :: d_step { !leased[0] && !marked[0] -> found = stored[0]; since = lastEnded[0] };
     d_step {
       if
       :: !marked[0] && stored[0] == found -> now++; leased[0] = true; copySince[0] = leasedSince
       :: else
       fi;
       found = 0; since = 0 }
  :: d_step { call[0] == Sent && leased[0] -> reply(0, stored[0], copySince[0]) }
  od
}
#endif

#ifdef WARRANTIES
#ifdef BUG_WARRANTY_BESIDE_A_WRITE
#define mayExtend 1
#else
#define mayExtend (!blocked)
#endif
#ifdef BUG_WARRANTY_WHILE_RELEASING
#define serving 1
#else
#define serving (!releasing)
#endif

/* Grants first, and looks the key up afterwards. */
active proctype WarrantedHit() {
  byte left;
end:
  do
  :: d_step { call[0] == Sent -> call[0] = Idle;
       warrantedUntil = (mayExtend -> (now + TERM) : warrantedUntil);
       left = (warrantedUntil > now -> warrantedUntil - now : 0) };
     d_step { warranty = (serving -> left : 0); left = 0; reply(0, entry(0), entrySince[0]) }
  od
}
#endif

#ifdef BATCHES
#ifdef BUG_FRAME_TAKES_NEWER_ENTRY
#define isHit(k) cached[k]
#else
#define isHit(k) (cached[k] && entrySince[k] <= instant)          /* S3 */
#endif

/* A frame of hits. Its lookups are not one step, since writes run on another thread. */
active proctype Frame() {
  byte instant, first, firstAge;
end:
  do
  :: d_step { call[0] == Sent && call[1] == Sent -> now++; instant = now; call[0] = Idle; call[1] = Idle };
endAtFirstMiss:
     atomic { isHit(0) -> first = entry(0); firstAge = instant - min(instant, entrySince[0]) };
endAtSecondMiss:
     atomic { isHit(1) ->
       call[0] = Answered; answer[0] = first; age[0] = firstAge;
       call[1] = Answered; answer[1] = entry(1); age[1] = instant - min(instant, entrySince[1]);
       simultaneous = true; instant = 0; first = 0; firstAge = 0 }
  od
}
#endif

/* ================================ Client ================================ */

#ifdef BUG_ABSENCE_CONFIRMS_ITSELF
#define sameSpan(k, value) (answered[k] && got[k] == value)
#else
#define sameSpan(k, value) (answered[k] && got[k] == value && value != 0)   /* S4 */
#endif

inline record(k, what, start, finish) {
  from[k] = (sameSpan(k, what) && from[k] < start -> from[k] : start);
  upTo[k] = finish; got[k] = what; answered[k] = true; open[k] = false
}

#ifdef BUG_AGE_FROM_REQUEST
#define began(k) (sentAt > age[k] -> sentAt - age[k] : 0)
#else
#define began(k) (now - age[k])                                   /* S4: arrival less age */
#endif
#ifdef BUG_TRUE_UNTIL_ARRIVAL
#define lasted now
#else
#define lasted sentAt                                             /* S4: when the request left */
#endif

inline receive(k) {
  now++;
  assert(k == 1 || now >= sentAt + warranty || answer[0] == truth[0]);    /* S8: it still holds */
  record(k, answer[k], began(k), lasted + (k == 0) * warranty);      /* S8 */
  warranty = (k == 0 -> 0 : warranty);
  together = simultaneous;
  call[k] = Idle; answer[k] = 0; age[k] = 0
}

inline tryLease(k) {
  if
#ifdef BUG_COPY_HAS_NO_AGE
  :: d_step { open[k] && leased[k] -> record(k, stored[k], 0, sentAt); together = false }
#else
  :: d_step { open[k] && leased[k] -> record(k, stored[k], copySince[k], sentAt); together = false }
#endif
  :: else
  fi
}

#ifdef BUG_TORN_READ
#define needsConfirming(k) false
#else
#define needsConfirming(k) (!together && upTo[k] < from[1 - k])   /* S4 */
#endif

active proctype Client() {
  bool open[2] = true;
  bool oneInstant;
  byte rounds;
  atomic { reading = true; noteTruth() };
  do
  :: rounds < ROUNDS ->
#ifdef LEASES
     d_step { now++; sentAt = now };
     tryLease(0);
#endif
     atomic { rounds++; now++; sentAt = now; simultaneous = false;
       call[0] = (open[0] -> Sent : Idle); call[1] = (open[1] -> Sent : Idle) };
endOfRound:
     do
     :: d_step { call[0] == Answered -> receive(0) }
     :: d_step { call[1] == Answered -> receive(1) }
     :: !open[0] && !open[1] -> break
     od;
     atomic { open[0] = needsConfirming(0); open[1] = needsConfirming(1) };
     if
     :: !open[0] && !open[1] ->
        oneInstant = (statesSeen & stateBit(got[0], got[1])) != 0;
        assert(oneInstant);                                       /* promise 5 */
        break
     :: else
     fi
  :: else -> break
  od
}
