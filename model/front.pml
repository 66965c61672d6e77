/*
 * Fronted tables (F1 to F5, F7 to F9): one key, its SQL writers, the relay, the owners and a client.
 *
 * Any process may stall between any two steps, so pauses and prepared transactions are included.
 * The invariant: whatever an owner or a client may serve without asking is what SQL shows now.
 * The one exception is a commit that the database itself has lost, and it ends with the next commit.
 * Time appears only as "these leases have run out". front-snapshots.pml has reads of several keys,
 * and front-restores.pml has what the state and a receipt prove. front-unanswered.pml and front-ddl.pml
 * have the cases that need no full closing. front-restricted.pml has how a writer keeps track of its keys,
 * and front-standby.pml why a crash loses no commit that is in memory.
 *
 *   MOVE     the range moves, with a warm hand-over (M1)
 *   CRASH    the database crashes or is replaced by a copy, and may lose commits
 *   DDL      a transaction lifts the triggers
 *   CLIENT   a client holds a read lease, on a link whose one deadline other keys extend too
 *   BULK     a writer may give up on a round for earlier keys, before it comes to this one
 *   RIVAL    the relay of another cluster takes the seat
 */
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef RELAYS
#define RELAYS 1
#endif
#define CLOSED 0
#define CLOSING 1 /* A state above this is a generation. */
#define LAST_GENERATION 3
#define NOBODY 2
#define NONE 255

/* The database. */
byte rows, state = 2, generations = 2, closings, life;
bool intent[2];
byte ticket[2], tickets, receipts; /* receipts is a set of tickets. */
bool lost;                      /* It has lost a commit, and made none since. */
byte lostUpTo;
bool barred, lifted, rivalSits;
byte writing;

/* The cache servers. An entry is labelled with the generation that it was filled in. */
byte owner;
byte entry[2] = NONE, label[2], generation[2];
bool leased[2], filling[2];
bool copying, droppedSinceCopy;

/* The client's link to server 0. A deadline is capped if it ends with that server's lease or before. */
byte copy = NONE, copyLabel;
bool running, capped, listed, recalling, capping;

#define HIT(o) (leased[o] && entry[o] != NONE && (label[o] == generation[o] || ANY_LABEL))
#define EXCUSED(g) (lost && g <= lostUpTo)
#define RUN_OUT(upTo) ((!leased[0] || generation[0] > upTo) && (!leased[1] || generation[1] > upTo))
#ifdef BUG_ENTRY_OUTLIVES_GENERATION
#define ANY_LABEL true
#else
#define ANY_LABEL false
#endif
#ifdef BUG_OPENS_DURING_DDL
#define MAY_OPEN !lifted
#else
#define MAY_OPEN !barred
#endif

active proctype invariant() {
  bool hit_is_fresh, copy_is_fresh;
end:
  if
  :: atomic { owner != NOBODY && HIT(owner) && entry[owner] != rows && !EXCUSED(generation[owner]) ->
       assert(hit_is_fresh) }
  :: atomic { running && copy != NONE && copy != rows && !EXCUSED(copyLabel) -> assert(copy_is_fresh) }
  fi
}

inline end_generation() {
  if
  :: state > CLOSING -> state = CLOSING; closings++
  :: else
  fi
}

/* F8. Returns once every lease that was granted before the call has run out. */
inline close(alive) {
  atomic {
    if
    :: alive && state != CLOSED -> end_generation(); upTo = generations; closing = closings
    :: else
    fi
  }
  atomic {
#ifndef BUG_CLOSING_DOES_NOT_WAIT
    RUN_OUT(upTo);
#endif
#ifdef BUG_ENDS_A_LATER_CLOSING
    closing = closings;
#endif
    if
    :: alive && upTo > 0 && state == CLOSING && closing == closings -> state = CLOSED
    :: else
    fi;
    upTo = 0; closing = 0
  }
}

active [WRITERS] proctype writer() {
  byte me = _pid - 1, born, upTo, closing;
#ifdef BULK
  if
  :: intent[me] = true /* On all keys. */
  :: skip
  fi;
  close(true);
  if
#ifdef BUG_SKIPS_WITHOUT_ALL_KEYS
  :: goto told
#else
  :: intent[me] -> goto told /* F8: it has nothing more to drop. */
  :: else
#endif
  fi;
#endif
  atomic {
    born = life;
#ifdef DDL
    writing++;
#endif
    if
    :: lifted -> goto commit
    :: else
    fi;
#ifndef BUG_ASKS_BEFORE_INTENT
    intent[me] = true
#endif
  }
  if
  :: atomic { born == life && state > CLOSING -> tickets++; ticket[me] = tickets }
     if
     :: atomic { born == life && receipts & (1 << ticket[me]) -> ticket[me] = 0; goto told }
#ifdef BUG_OPEN_GATE_IS_PROOF
     :: atomic { ticket[me] = 0; goto told }
#endif
     :: ticket[me] = 0 /* It gives up. */
     fi
  :: state <= CLOSING || born != life
  fi;
  close(born == life);
told:
#ifdef BUG_INTENT_ENDS_WITH_RECEIPT
  intent[me] = false;
#else
  intent[me] = born == life;
#endif
commit:
  if
  :: atomic { born == life -> rows = rows | (1 << me); lost = false }
  :: skip /* It aborts. */
  fi;
  atomic {
    intent[me] = false; born = 0;
#ifdef DDL
    writing--
#endif
  }
}

/* With two, the drop of a relay that has lost its session can arrive late. */
active [RELAYS] proctype relay() {
  byte seen, session, to;
end:
  do
  :: atomic {
       if
       :: ticket[0] -> seen = ticket[0]
       :: ticket[1] -> seen = ticket[1]
       fi;
       session = life;
#ifdef BUG_FORMER_OWNER_DROPS
       to = owner % 2
#endif
     }
     atomic {
       owner != NOBODY;
#ifndef BUG_FORMER_OWNER_DROPS
       to = owner;
#endif
       entry[to] = NONE;
#ifndef BUG_DROP_SPARES_FILL
       filling[to] = false;
#endif
#ifndef BUG_DROP_NOT_LOGGED
       droppedSinceCopy = droppedSinceCopy || copying;
#endif
       recalling = listed; to = 0
     }
     atomic {
#ifndef BUG_RECALL_NOT_AWAITED
       !recalling || !running;
#endif
#ifdef BUG_RECEIPT_IN_ANOTHER_SESSION
       session = life;
#endif
       if
       :: session == life -> receipts = receipts | (1 << seen)
       :: else
       fi;
       seen = 0; session = 0
     }
  od
}

active proctype filler() {
  byte me, value, under;
  bool free;
end:
  do
  :: atomic { owner != NOBODY && leased[owner] && !HIT(owner) ->
       me = owner; filling[me] = true; under = generation[me] }
#if defined(BUG_READ_BEFORE_PROBE)
     value = rows; free = !intent[0] && !intent[1];
#elif defined(BUG_NO_PROBE)
     free = true; value = rows;
#else
     free = !intent[0] && !intent[1]; value = rows;
#endif
     atomic {
       if
       :: free && filling[me] && owner == me -> entry[me] = value; label[me] = under
       :: else
       fi;
       filling[me] = false; free = false; value = 0; under = 0; me = 0
     }
  od
}

inline lease(o) {
  if
  :: o == 0 && generation[0] != state -> recalling = listed
  :: else
  fi;
  generation[o] = state; leased[o] = true
}

active proctype leases() {
end:
  do
  :: atomic { state > CLOSING && !rivalSits ->
       lease(0);
#ifdef CLIENT
       capping = true;
#ifndef BUG_SHORT_LEASE_BEGINS
       capped = true /* It is used only if it outlasts every deadline that was given before. */
#endif
#endif
     }
  :: atomic { leased[0] = false; running = running && !capped }
#ifdef MOVE
  :: atomic { state > CLOSING -> lease(1) }
  :: leased[1] = false
#endif
#ifndef CRASH /* An operator closes too. */
  :: atomic { state > CLOSING -> end_generation() }
#endif
  :: atomic { state == CLOSING && !leased[0] && !leased[1] -> state = CLOSED }
  :: atomic { state == CLOSED && generations < LAST_GENERATION && MAY_OPEN ->
       generations++; state = generations }
  od
}

#ifdef CLIENT
active proctype client() {
end:
  do
  :: atomic { owner == 0 && HIT(0) && !recalling -> copy = entry[0]; copyLabel = label[0]; listed = true }
  :: atomic { !recalling && (leased[0] || !capping) -> /* Any reply extends the deadline (R1, R4). */
#ifdef BUG_DEADLINE_NOT_CAPPED
       capped = false;
#else
       capped = capping && (capped || !running);
#endif
       running = true
     }
  :: running = false
  :: atomic { recalling -> copy = NONE; copyLabel = 0; listed = false; recalling = false }
  :: atomic { capping && !leased[0] -> /* Other keys' leases must go on without the database. */
#ifndef BUG_CAP_LIFTED_WITHOUT_RECALL
       recalling = listed;
#endif
       capping = false
     }
  od
}
#endif

#ifdef MOVE
active proctype mover() {
  byte hint = NONE, under;
  atomic { copying = true; hint = entry[0]; under = label[0] }
  atomic { owner = NOBODY; filling[0] = false; recalling = listed }
  atomic {
    !recalling || !running;
#ifdef BUG_HINT_OF_ANY_GENERATION
    under = generation[1];
#endif
    if
    :: !droppedSinceCopy && under == generation[1] -> entry[1] = hint; label[1] = under
    :: else
    fi;
    owner = 1; hint = NONE; under = 0; copying = false; droppedSinceCopy = false
  }
}
#endif

#ifdef CRASH
active proctype crash() {
  atomic {
    life++; closings++;
    intent[0] = false; intent[1] = false; ticket[0] = 0; ticket[1] = 0; tickets = 0; receipts = 0;
    if
    :: rows != 0 -> rows = 0; lost = true; lostUpTo = generations
    :: skip
    fi;
#if defined(BUG_COPY_STARTS_CLOSED)
    state = CLOSED
#elif defined(BUG_GENERATION_SURVIVES)
    leased[0] = false; running = false; lost = false
#else
    state = CLOSING
#endif
  }
}
#endif

#ifdef DDL
active proctype ddl() {
  byte upTo, closing;
  barred = true;
#ifndef BUG_DDL_DOES_NOT_CLOSE
  close(true);
#endif
  atomic { writing == 0 -> lifted = true } /* The bar stays, as no later lease names the table. */
}
#endif

#ifdef RIVAL
active proctype rival() {
  byte upTo, closing;
#ifdef BUG_RIVAL_ACKNOWLEDGES_AT_ONCE
  receipts = 255;
#endif
  barred = true; /* It acknowledges only while the last opening is its own. */
#ifndef BUG_RIVAL_DOES_NOT_CLOSE
  close(true);
#endif
  atomic { rivalSits = true; barred = false; receipts = 255 } /* Its drops reach no server of ours. */
}
#endif
