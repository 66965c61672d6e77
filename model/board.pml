/*
 * Rules U1 and U2 of docs/internals/board.md: a process keeps a copy under the read lease of a
 * gateway on its host, and learns of its end only from a ring of notices in a file.
 *
 * That the gateway's own lease is sound is the result of read-leases.pml. So here a write commits
 * once the gateway has acknowledged its recall, or the term has run out, and a recall always comes
 * before the next extension. A withdrawn right and a new cluster are both a notice that ends all.
 *
 * Any time may pass between two steps, so a gateway that is frozen or killed is one that takes no
 * more steps. A notice is written in two steps, and a reader may see the half-written one. The
 * reader's clock has another origin than the gateway's. With SUSPEND, the monotonic clocks can stand
 * still. With THREADS, a second thread follows the board while the first uses what it has seen, and
 * can stop at any step, as after a signal or a fork. With COPIED_FILE, the path may lead to a copy
 * of the file, which no longer changes.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define RING 2
#define TERM 1
#define TICKS 2
#define LAST (RING + 3)       /* the notices after which the gateway stops */
#ifndef COMMANDS
#define COMMANDS 1
#endif
#define AHEAD 1               /* of the gateway's monotonic clock, over the reader's */

mtype = { AllEnded, Recalled, Extended };
typedef Notice { byte number; mtype kind; byte subject; byte untilMono; byte untilWall; bool torn }

/* ---- The world ---- */
byte wall, mono;              /* true time, and the reader's monotonic clock */
byte stored;
bool allowed = true, withdrawn;

/* ---- Owner and gateway ---- */
byte untilMono, untilWall;    /* the term. The owner waits until `untilWall` */
bool holder, recallSent;
bool leased;
byte ticket, tickets;
Notice ring[RING];
byte position = RING;

/* ---- A command and its reply ---- */
mtype = { Idle, Asked, Checked, Answered };
mtype phase = Idle;
byte sentMono, replyPosition, replyValue, replyTicket, replyMono, replyUntilMono, replyUntilWall;

/* ---- Reader ---- */
bool open, ended, isCopy;
bool following;               /* The other thread is. A board that is opened anew is another object */
byte start, seen, recalled;   /* `recalled` has a bit for each ticket */
byte termMono, termWall, offset;
byte copy, copyTicket;

inline publish(what, whose) {
  ring[position % RING].torn = true; ring[position % RING].number = position;
  d_step {
    ring[position % RING].kind = what; ring[position % RING].subject = whose;
    ring[position % RING].untilMono = untilMono; ring[position % RING].untilWall = untilWall;
    ring[position % RING].torn = false; position++
  }
}

inline takeRecall() {
  leased = false;
  if
  :: ticket != 0 -> publish(Recalled, ticket); ticket = 0
  :: else
  fi
}

active proctype world() {
  ring[1].number = 1;
end:
  do
  :: d_step { wall < TICKS -> wall++; mono++ }
#ifdef SUSPEND
  :: d_step { wall < TICKS -> wall++ }
#endif
  :: d_step { holder && !recallSent && stored == 0 -> recallSent = true }
  :: d_step { stored == 0 && (!holder || recallSent && wall >= untilWall) -> stored = 1 }
  od
}

/* The loop of the link to the owner. */
active proctype gateway() {
end_unborn:
  ring[1].number == 1;
end:
  do
  :: atomic { position < LAST && !recallSent && !leased -> holder = true; leased = true }
  :: position < LAST && recallSent ->
#ifdef BUG_ACKNOWLEDGES_BEFORE_THE_NOTICE
     d_step { leased = false; holder = false };
#endif
#ifdef BUG_NOTICE_BEFORE_THE_LEASE_ENDS
     if
     :: ticket != 0 -> publish(Recalled, ticket); ticket = 0
     :: else
     fi;
     leased = false;
#else
     takeRecall();
#endif
     d_step { holder = false; recallSent = false }
  :: d_step {
       position < LAST && !recallSent && untilWall < wall + TERM ->
       untilMono = mono + AHEAD + TERM; untilWall = wall + TERM
     };
     if
     :: publish(Extended, 0)
     :: skip
     fi
  :: d_step { position < LAST && allowed -> allowed = false };
#ifndef BUG_RIGHTS_END_SILENTLY
     publish(AllEnded, 0);
#endif
     d_step { ticket = 0; withdrawn = true }
  od
}

/* The loop of the reader's connection. The board's lock keeps it out of a notice that is under way. */
active proctype session() {
end_unborn:
  ring[1].number == 1;
end:
  do
  :: d_step { phase == Asked && allowed -> replyPosition = position; phase = Checked }
  :: d_step {
       phase == Checked && leased && wall < untilWall && !ring[position % RING].torn && tickets < 2 ->
#ifdef BUG_POSITION_AFTER_THE_RIGHTS
       replyPosition = position;
#endif
       if
       :: ticket == 0 -> tickets++; ticket = tickets
       :: else
       fi;
       replyValue = stored; replyTicket = ticket; replyMono = mono + AHEAD;
       replyUntilMono = untilMono; replyUntilWall = untilWall; phase = Answered
     }
  od
}

#ifdef BUG_NO_CHECKSUM
#define isTorn false
#else
#define isTorn ring[at % RING].torn
#endif
#ifdef BUG_OVERTAKEN_UNNOTICED
#define isOld (ring[at % RING].number != at)
#else
#define isOld (ring[at % RING].number + RING == at)
#endif

inline extend(toMono, toWall) {
  if
  :: toMono > termMono -> termMono = toMono; termWall = toWall
  :: else
  fi
}

/* Leaves `whole` true if it has reached the end. */
inline catchUp() {
  d_step { at = seen; whole = false };
  do
  :: d_step { isCopy && !ended -> whole = true }; break
  :: ended || !isCopy && isTorn -> break
  :: d_step { !ended && !isCopy && !isTorn && isOld -> seen = at; whole = true }; break
  :: d_step {
       !ended && !isCopy && !isTorn && !isOld ->
       if
       :: ring[at % RING].number != at || ring[at % RING].kind == AllEnded -> ended = true
       :: ring[at % RING].number == at && ring[at % RING].kind == Recalled ->
          recalled = recalled | 1 << ring[at % RING].subject
       :: else -> extend(ring[at % RING].untilMono, ring[at % RING].untilWall)
       fi;
       at++
     }
  od;
  at = 0
}

#ifdef BUG_ONE_CLOCK
#define isCovered (termMono > nowMono)
#else
#define isCovered (termMono > nowMono && termWall > nowWall)
#endif
#define isRecalled (recalled & 1 << copyTicket)

active proctype reader() {
  byte at, nowMono, nowWall, floor, commands;
  bool whole, wasWithdrawn;
end_unborn:
  ring[1].number == 1;
end:
  do
  :: d_step { phase == Idle && commands < COMMANDS -> commands++; phase = Asked; sentMono = mono }
  :: d_step {
       phase == Answered && (!open || ended) && !following ->
       open = true; ended = false; start = replyPosition; seen = start;
       recalled = 0; termMono = 0; termWall = 0; copyTicket = 0
     }
#ifdef COPIED_FILE
     if
#ifdef BUG_ANY_FILE_AT_THE_PATH
     :: isCopy = true
#else
     :: d_step { ended = true; phase = Idle }
#endif
     :: skip
     fi
#endif
  :: phase == Answered && open && !ended ->
     catchUp();
     d_step {
       if
       :: whole && replyPosition >= start ->
#ifdef BUG_CLOCKS_TAKEN_FOR_ONE
          offset = 0;
#elif defined(BUG_CLOCKS_COMPARED_ON_ARRIVAL)
          offset = (replyMono > mono -> replyMono - mono : 0);
#else
          offset = replyMono - sentMono;
#endif
          extend(replyUntilMono, replyUntilWall); copy = replyValue; copyTicket = replyTicket
       :: else
       fi;
       phase = Idle; whole = false; sentMono = 0; replyPosition = 0; replyValue = 0;
       replyTicket = 0; replyMono = 0; replyUntilMono = 0; replyUntilWall = 0
     }
  :: d_step {
       copyTicket != 0 ->
       floor = stored; wasWithdrawn = withdrawn; nowMono = mono + offset; nowWall = wall
     };
#ifdef STEPPED_WALL
     nowWall = 0;             /* It has been set back, so only the monotonic clock is of use. */
#endif
     catchUp();
     if
#ifdef BUG_TICKET_BEFORE_THE_TERM
     :: whole && !isRecalled ->
        assert(!isCovered || copy >= floor)
#else
     :: whole && isCovered ->
        assert(isRecalled || copy >= floor && !wasWithdrawn)
#endif
     :: else
     fi;
     d_step { whole = false; floor = 0; wasWithdrawn = false; nowMono = 0; nowWall = 0 }
  od
}

#ifdef THREADS
active proctype otherThread() {
  byte at;
  bool whole;
end:
  d_step { open -> following = true };
  catchUp();
  following = false
}
#endif
