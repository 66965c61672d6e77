/*
 * Rules G13 and G18 in docs/internals/protocol.md: the directory follows a tablet only with proof
 * that its former owner gave it away, and no silence ends a dispute.
 *
 * One tablet moves from group A to a later group B, and A may then retire. The controllers may go
 * back to a copy of their plan, alone or together with A's machines. B's nodes keep their disks,
 * and with them the end of A. Each group's nodes come and go.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define A 0
#define B 1

bool up[2], owns[2];
byte value[2], confirmed;     /* the last write that each has, and that these controllers' clients saw */
byte era;                     /* of A's log */
bool retired, endKept;        /* A has ended, and B's nodes have that on record, in era 0 */
byte route, markEra;          /* the plan */
bool disputed, wentBack, forked, met;

#ifdef BUG_ANY_END_IS_PROOF
#define ended endKept
#else
#define ended (endKept && markEra == 0)
#endif

#ifdef BUG_SILENCE_IS_PROOF
#define proven (!up[A] || !owns[A])
#elif defined(BUG_LATER_GENERATION_IS_PROOF)
#define proven true
#else
#define proven (ended || up[A] && !owns[A])
#endif

active proctype cluster() {
  owns[A] = true;
end:
  do
  :: d_step { !retired && !up[A] -> up[A] = true; markEra = era }   /* it asks its witnesses (G11) */
  :: up[A] = false
  :: up[B] = !up[B]
  :: d_step { !wentBack && up[A] && up[B] && owns[A] -> owns[A] = false; owns[B] = true; value[B] = value[A] }
  :: d_step { !wentBack && up[A] && route == B -> retired = true; endKept = true; up[A] = false }
  :: d_step { !wentBack -> wentBack = true; route = A }
  :: d_step {
       !wentBack && owns[B] ->
       wentBack = true; forked = true; route = A;
       up[A] = false; retired = false; owns[A] = true; value[A] = 0; era = 1; confirmed = 0
     }
  :: d_step { up[B] && owns[B] && proven -> route = B }
  :: d_step { up[A] && up[B] && owns[A] && owns[B] -> disputed = true; met = true; assert(forked) }
#ifdef BUG_SILENCE_ENDS_A_DISPUTE
  :: d_step { disputed && !up[B] -> disputed = false }
#endif
  :: d_step {
       !disputed && up[route] && owns[route] ->
       assert(value[route] >= confirmed && !met);
       confirmed = (forked -> 2 : 1); value[route] = confirmed
     }
  od
}
