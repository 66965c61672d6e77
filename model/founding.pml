/*
 * A cluster that is created in the place of another, while one of the old cache servers is cut off
 * and never hears of it: rules I3, I8 and L1 of docs/internals/protocol.md, in discrete time.
 *
 * The old controllers are gone before a new one leads, since it has their addresses. The old storage
 * is gone before the new one is found, which may be much later. The old lease's term is the longest,
 * and the new cluster is set to the shortest. Drift is the subject of ownership.pml.
 *
 * The old storage may also be merely away, with empty nodes in its place. An operator asks for a new
 * cluster only while the old one is not wanted, but may give up, and then want the old one back.
 *
 * The new controllers' disks may later go back to just after that request, beside empty storage.
 * The cluster that they had founded is then the one that is wanted.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define SHORTEST 3
#define LONGEST 6
#define GRACE 1               /* L10 */

#ifdef BUG_WHOLE_TERM_PROMISED
#define PROMISED LONGEST
#else
#define PROMISED SHORTEST
#endif

#ifdef BUG_LEASES_NOT_OUTWAITED
#define outlastedTerms true
#else
#define outlastedTerms (led == SHORTEST + GRACE)
#endif

#ifdef BUG_WORD_NOT_OUTWAITED
#define outlastedWords true
#else
#define outlastedWords (known == GRACE)
#endif

#ifdef BUG_WORD_OUTLIVES_LEADER
#define mayBegin found
#else
#define mayBegin heard
#endif

#ifdef BUG_CREATED_UNASKED
#define mayCreate true
#else
#define mayCreate asked
#endif

bool oldWanted = true;        /* by the operator */
bool asked;                   /* the leader has a request that no look has used */
bool oldControllers = true, oldStorage = true;
byte left;                    /* of the old server's lease */

bool heard;                   /* this leader took the request itself */
bool leads, found, written;
byte led, known;              /* for how long the new controller has led, and known its storage */

active proctype World() {
end:
  do
  :: d_step { oldControllers -> left = PROMISED + GRACE }           /* a renewal */
  :: d_step { oldStorage && left < GRACE -> left = GRACE }          /* storage's word */
  :: d_step { left > 0 -> assert(!written) }                        /* a hit */
  :: oldControllers = false
  :: oldStorage = false
  :: d_step { !oldControllers -> leads = true; led = 0; known = 0; asked = false; heard = false }
  :: d_step { written ->                                            /* the disks go back */
       written = false; oldWanted = true; led = 0; known = 0; asked = false; heard = false }
  :: oldWanted = false
  :: d_step { leads && !oldWanted -> asked = true }                 /* 'create' */
  :: d_step { leads && !oldStorage && !heard && !written ->         /* a look finds empty nodes */
       heard = mayCreate; found = found || heard; asked = false }
  :: d_step { leads && !found ->                                    /* it fails, or finds data */
#ifndef BUG_REQUEST_KEPT
       asked = false;
#endif
       oldWanted = true }                                           /* 'create' is refused */
  :: d_step { written -> assert(!oldWanted) }                       /* a key reads as absent */
  :: d_step { mayBegin && outlastedTerms && outlastedWords -> written = true }
  :: d_step { left = (left > 0 -> left - 1 : 0);                    /* time passes */
       led = (leads && led < SHORTEST + GRACE -> led + 1 : led);
       known = (found && known < GRACE -> known + 1 : known) }
  od
}
