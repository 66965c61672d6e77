/*
 * How one transaction keeps track of its keys until they are dropped (F1). front.pml has the drop itself.
 *
 * It notes keys in a setting, and queues a row that has them dropped at the commit. A security-restricted
 * operation, such as a refresh or a subscription's row, keeps its writes and its intents. But its settings are
 * taken back, and it can queue nothing. Sets of keys are bits.
 * The invariant: each written key is dropped by the commit, or the generation is closed.
 */
#define MAX_ROWS 2
#define BEGUN 128 /* A list with this bit has a row queued for it, even if it has no key. */

/* What a rollback to a savepoint takes back. */
typedef Transaction {
  byte undropped;
  byte list; /* The setting. */
  byte rows, fullLists; /* The queue: rows that stand for the setting, and the keys of all others. */
  bool immediate, closed
}
Transaction t, saved;
bool restricted;
byte outerList;

inline copy(to, from) {
  to.undropped = from.undropped; to.list = from.list; to.rows = from.rows; to.fullLists = from.fullLists;
  to.immediate = from.immediate; to.closed = from.closed
}

inline have_dropped(keys) {
  t.undropped = t.undropped & ~keys
}

inline fire() {
  have_dropped(t.fullLists); t.fullLists = 0;
  do
  :: t.rows == 0 -> break
  :: else ->
     t.rows--;
     if
#ifdef BUG_RESTRICTED_FIRING_TAKES_THE_LIST
     :: t.list ->
#else
     :: t.list && !restricted ->
#endif
        have_dropped(t.list); t.list = 0
     :: else ->
#ifndef BUG_LOST_LIST_CLOSES_NOTHING
        t.closed = true /* Under the intent on all keys. */
#else
        skip
#endif
     fi
  od
}

inline note(key) {
  if
  :: t.list & key
#ifdef BUG_RESTRICTED_WRITE_JOINS_THE_LIST
  :: !(t.list & key) && restricted && !t.list ->
#else
  :: !(t.list & key) && restricted ->
#endif
     have_dropped(key)
  :: else ->
     if
     :: t.list & 7 && !restricted -> t.fullLists = t.fullLists | t.list & 7; t.list = BEGUN /* It is full. */
     :: skip
     fi;
     t.rows = t.rows + !t.list;
     t.list = t.list | key | BEGUN;
     if :: t.immediate = false :: skip fi; /* Any row but the first defers our trigger again. */
     if :: t.immediate -> fire() :: else fi
  fi
}

active proctype transaction() {
  bool every_key_is_dropped;
  byte key;
  do
  :: atomic { t.rows < MAX_ROWS ->
       if :: key = 1 :: key = 2 fi;
       t.undropped = t.undropped | key;
       note(key);
       key = 0
     }
  :: atomic { t.immediate = true; fire() } /* SET CONSTRAINTS ALL IMMEDIATE */
  :: atomic { !restricted -> restricted = true; outerList = t.list }
  :: atomic { restricted -> restricted = false; t.list = outerList; outerList = 0 }
  :: atomic { !restricted -> t.list = 0 } /* RESET ALL */
  :: atomic { !restricted -> copy(saved, t) }
  :: atomic { !restricted -> copy(t, saved) }
  :: !restricted -> break
  od;
  atomic {
    fire();
    if :: t.undropped && !t.closed -> assert(every_key_is_dropped) :: else fi
  }
}
