/*
 * A storage leader that answers on its lease, and one successor: rule G14 of docs/internals/protocol.md. Three
 * voters: the leader, a follower, and a follower that stands for election.
 *
 * Time is counted in ticks, by timers that run down together; the margin between the lease and the
 * successor's wait exists to make real clocks no worse than that. Any number of ticks may pass
 * between two steps, which covers pauses and slow links.
 *
 * Each BUG_ name breaks one rule, and `check` requires that the assertion then fails.
 */

#define TERM 3
#define runDown(timer) timer = (timer > 0 -> timer - 1 : 0)

mtype = { Idle, Asked, Granted };

bool movedOn[3];              /* this voter is in the successor's term */

/* ---- Leader, voter 0 ---- */
mtype round = Idle;           /* a barrier or an append */
byte roundLeft;               /* what a lease from the round's start would have left */
byte leaseLeft;

/* ---- Candidate, voter 2 ---- */
mtype vote = Idle;
byte waitLeft;
bool succeeded;

active proctype Time() {
end:
  do
  :: d_step { runDown(roundLeft); runDown(leaseLeft); runDown(waitLeft) }
  od
}

active proctype Leader() {
end:
  do
  :: d_step { round == Idle && !movedOn[0] -> round = Asked; roundLeft = TERM }
  :: d_step { round == Granted && !movedOn[0] -> round = Idle;
#ifdef BUG_TERM_FROM_REPLY
       leaseLeft = TERM
#else
       leaseLeft = roundLeft                                      /* G14: from the round's start */
#endif
     }
  :: d_step { leaseLeft > 0 && !movedOn[0] -> assert(!succeeded) }  /* promise 2 */
  od
}

active [3] proctype Voter() {
  byte self = _pid % 3;
end:
  do
  :: d_step { self != 0 && round == Asked && !movedOn[self] -> round = Granted }
  :: d_step { self != 2 && vote == Asked -> movedOn[self] = true; vote = Granted }
  od
}

active proctype Candidate() {
  d_step { movedOn[2] = true; vote = Asked;
#ifdef BUG_WAIT_FROM_CANDIDACY
    waitLeft = TERM
#endif
  };
  d_step { vote == Granted -> skip;
#if !defined(BUG_WAIT_FROM_CANDIDACY) && !defined(BUG_VOTE_COUNTS_AT_ONCE)
    waitLeft = TERM                                               /* G14: from the vote's arrival */
#endif
  };
  d_step { waitLeft == 0 -> succeeded = true }
}
