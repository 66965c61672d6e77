/*
 * A group goes on from an old copy of a disk after its witnesses were made to forget, and disks of
 * the history that was given up then return: rule G9 of docs/protocol.md, on the choice of a term.
 *
 * Each history is the term of its last entry. A claim takes a tick at least, and leaps by one. Disks
 * are let in if their log reaches what the witnesses remember, which admission.pml covers.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TICKS 8

byte now = 1;
byte term = 1;                /* of the history that runs */
byte copy = 1;                /* of a copy of some history's disk */
byte givenUp;                 /* the highest of any history that was given up */
byte acknowledged = 1;        /* the witnesses' memory */

inline claim() {
  now++;
#ifndef BUG_TERM_ONLY_FROM_DISKS
  term = (term > now -> term : now);
#endif
  term++;
  acknowledged = term
}

active proctype group() {
end:
  do
  :: atomic { now < TICKS -> now++ }
  :: atomic { now < TICKS -> claim() }
  :: copy = term
  :: atomic {
       now < TICKS ->
       givenUp = (givenUp > term -> givenUp : term);
       term = copy;
#ifdef BUG_CLOCK_SET_BACK
       now = 1;
#endif
       claim()
     }
  :: assert(givenUp < acknowledged)
  od
}
