/*
 * Controllers that run on after a recovery, cut off from storage together with a cache server:
 * rule I6 of docs/internals/protocol.md, in discrete time. Drift is the subject of ownership.pml.
 *
 * Two old controllers take the lead in any order. Storage's answer to each may come at any time, or
 * never.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define CONTACT 3
#define TERM 2                /* with its grace */
#define WAIT (CONTACT + TERM)

byte age[2];                  /* of the last question that found no fence */
bool answering[2];            /* an answer with no fence is on its way */
byte askedAge[2];
byte leader, left, waited;
bool fenced;

#ifdef BUG_TERMS_WITHOUT_STORAGE
#define mayPromise true
#else
#define mayPromise (age[leader] < CONTACT)
#endif

#ifdef BUG_COUNTED_FROM_THE_ANSWER
#define ageOfAnswer(c) 0
#else
#define ageOfAnswer(c) askedAge[c]
#endif

#define older(a) (a < CONTACT -> a + 1 : a)

active proctype World() {
  bit c;
end:
  do
  :: c = 1 - c
  :: d_step { !fenced && !answering[c] -> answering[c] = true; askedAge[c] = 0 }
  :: d_step { answering[c] -> answering[c] = false; age[c] = ageOfAnswer(c) }
  :: d_step { leader != c -> leader = c;
#ifdef BUG_NEW_LEADER_COUNTS_ANEW
       age[c] = 0
#endif
     }
  :: d_step { mayPromise -> left = TERM }                           /* a renewal */
  :: d_step { left > 0 -> assert(waited < WAIT) }                   /* a hit */
  :: fenced = true
  :: d_step { left = (left > 0 -> left - 1 : 0);                    /* time passes */
       age[0] = older(age[0]); age[1] = older(age[1]);
       askedAge[0] = older(askedAge[0]); askedAge[1] = older(askedAge[1]);
       waited = (fenced && waited < WAIT -> waited + 1 : waited) }
  od
}
