/*
 * No fronted read comes from a former primary once its successor has committed (F14).
 *
 * Both servers keep their sessions with the former primary, which may answer at any time, as one does that
 * thaws. A canvass that begins after the promotion fails. Each time is kept as its age in ticks, and a
 * term is shorter than the closing that holds back the successor's first commit (F8).
 *
 * With DISTANT, the successor answers every login too late. A glance over the kept session takes a tick.
 */
#define TERM 2
#define OLD (TERM + 1)
#define older(age) age = (age < OLD -> age + 1 : OLD)

#if defined(DISTANT) && !defined(BUG_NO_GLANCE)
#define glimpsed (sincePromotion > 1)
#else
#define glimpsed false
#endif

bool promoted, committed;
byte sincePromotion;

byte proofAge[2] = OLD, leaseAge[2] = OLD, lookAge[2] = OLD, canvassAge[2] = OLD;
bool passed[2];  /* The session's name says that its latest canvass has passed. */
bool unseen[2];  /* The other's latest canvass began after this server's last look. */

active proctype time() {
  byte s;
end:
  do
  :: d_step {
       for (s : 0 .. 1) { older(proofAge[s]); older(leaseAge[s]); older(lookAge[s]); older(canvassAge[s]) };
       s = 0;
       if :: promoted -> older(sincePromotion) :: else fi
     }
  :: promoted = true
  :: atomic { sincePromotion > TERM -> committed = true }
  od
}

proctype renewer(bit me) {
  bool shared, sole;
end:
  do
  :: atomic { /* It looks at the names of the other sessions. */
#ifdef BUG_ANY_PASSED_CANVASS_COUNTS
       shared = passed[1 - me];
#else
       shared = passed[1 - me] && unseen[me];
#endif
       if
       :: shared ->
#ifdef BUG_SHARED_TERM_STARTS_NOW
          proofAge[me] = 0
#else
          proofAge[me] = lookAge[me]
#endif
       :: shared = false
       fi;
       lookAge[me] = 0; unseen[me] = false
     }
     if
     :: shared -> shared = false
     :: else ->
#ifdef BUG_CANVASS_IS_SHOWN_ONLY_AFTERWARDS
        canvassAge[me] = 0;
#else
        atomic { passed[me] = false; unseen[1 - me] = true; canvassAge[me] = 0 }
#endif
#ifdef BUG_OPEN_SESSION_IS_ASKED
        sole = true;
#elif defined(DISTANT)
        sole = !glimpsed;
#else
        sole = !promoted;
#endif
        atomic {
#ifdef BUG_CANVASS_IS_SHOWN_ONLY_AFTERWARDS
          unseen[1 - me] = true;
#endif
#ifdef BUG_TERM_STARTS_AFTER_THE_CANVASS
          canvassAge[me] = 0;
#endif
          proofAge[me] = (sole -> canvassAge[me] : OLD); passed[me] = sole;
          sole = false; canvassAge[me] = OLD
        }
     fi;
     leaseAge[me] = proofAge[me]
  od
}

/* It reads at server 0. A miss may have been asked of a frozen primary, so it is judged when it returns. */
active proctype reader() {
  bool stale;
end:
  do
#ifdef BUG_LEASE_OUTLIVES_A_GLANCE
  :: atomic { leaseAge[0] <= TERM -> assert(!committed) }
#else
  :: atomic { leaseAge[0] <= TERM && !glimpsed -> assert(!committed) }
#endif
  :: stale = committed;
     atomic {
#ifdef BUG_MISS_NEEDS_NO_PROOF
       assert(!stale);
#else
       assert(proofAge[0] > TERM || glimpsed || !stale);
#endif
       stale = false
     }
  od
}

init { atomic { run renewer(0); run renewer(1) } }
