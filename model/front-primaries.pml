/*
 * No fronted read comes from a former primary once its successor has committed (F14 to F16).
 *
 * Database 0 is the primary, and database 1 is promoted at any moment. The former one may answer at any time, as
 * one does that thaws or reboots. Any visit may fail, and a server may restart and forget all. Each time is kept
 * as its age in ticks.
 *
 * ALL_HOSTS is the design that was not built: nothing is recorded or fenced, and a term begins only when every
 * host has answered. It holds while both hosts are named and the successor's first commit waits for a closing.
 * It fails with BUG_COMMIT_DOES_NOT_WAIT, as a paused table's does not, and with BUG_NAME_MOVES_LATE.
 */
#define TERM 2
#define OLD (TERM + 1)
#define older(age) age = (age < OLD -> age + 1 : OLD)

bool promoted, released, committed;
bit recorded;         /* The stored key. */
byte sincePromotion;

bit named[2];         /* What a server's latest reading showed. */
byte termAge[2] = OLD, readingAge[2] = OLD;
bool settling[2];     /* It has seen the successor recorded, this long ago. */
byte settled[2];

active proctype time() {
  byte s;
end:
  do
  :: d_step {
       for (s : 0 .. 1) {
         older(termAge[s]); older(readingAge[s]);
         if :: settling[s] -> older(settled[s]) :: else fi
       };
       s = 0;
       if :: promoted -> older(sincePromotion) :: else fi
     }
  :: promoted = true
#if defined(BUG_COMMIT_DOES_NOT_WAIT)
  :: atomic { promoted -> committed = true }
#elif defined(ALL_HOSTS) || defined(BUG_CLOSING_IS_THE_ONLY_FENCE)
  :: atomic { sincePromotion > TERM -> committed = true }
#else
  :: atomic { released -> committed = true }
#endif
  od
}

proctype server(bit me) {
  bit value;
end:
  do
  :: readingAge[me] = 0;
#if defined(BUG_NAME_MOVES_LATE)
     value = 0;
#elif defined(ALL_HOSTS)
     value = promoted;
#else
     value = recorded;
#endif
     atomic {
#ifdef BUG_TERM_STARTS_AFTER_THE_READING
       readingAge[me] = 0;
#endif
       named[me] = value; termAge[me] = readingAge[me]; settling[me] = settling[me] || value;
       value = 0; readingAge[me] = OLD
     }
#ifndef ALL_HOSTS
  :: atomic { promoted ->
#ifdef BUG_SETTLING_STARTS_BEFORE_THE_RECORD
       settling[me] = true
     }
     atomic {
#endif
       recorded = 1
     }
#ifdef BUG_RELEASE_DOES_NOT_WAIT
  :: atomic { settling[me] -> released = true }
#else
  :: atomic { settled[me] > TERM -> released = true }
#endif
#ifdef BUG_FORMER_PRIMARY_IS_AN_HEIR
  :: atomic { committed -> recorded = 0 }
#endif
#endif
  :: atomic { /* A restart. */
       named[me] = 0; settling[me] = false; settled[me] = 0;
#ifdef BUG_NEW_SERVER_TAKES_WHAT_ANSWERS
       termAge[me] = 0
#else
       termAge[me] = OLD
#endif
     }
  od
}

#define mayUseTheFormer (named[0] == 0 && termAge[0] <= TERM)

/* It reads at server 0. A miss may have been asked of a frozen primary, so it is judged when it returns. */
active proctype reader() {
  bool stale;
end:
  do
  :: atomic { mayUseTheFormer -> assert(!committed) }
  :: stale = committed;
     atomic {
#ifdef BUG_MISS_NEEDS_NO_READING
       assert(!stale);
#else
       assert(!mayUseTheFormer || !stale);
#endif
       stale = false
     }
  od
}

init { atomic { run server(0); run server(1) } }
