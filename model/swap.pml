/*
 * A Raft group of A, B and C gives A's vote to D, through a joint configuration. admission.pml has
 * the rest of admission, and changes of one voter, whose majorities always meet.
 *
 * An election is one step, and so is a bid, in which the replicas that answer let a wiped one in
 * again. That replica takes the longest of their logs, which stands for its floor. No witness helps.
 * A log is known by its last entry.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#define ENTRIES 5
#define OLD 7
#define NEW 14

#define bit(n) (1 << (n))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define majority(s, voters) (count((s) & (voters)) >= 2)

mtype = { Old, Joint, New };

byte entries = 1;
byte termOf[ENTRIES + 1];
byte logOf[ENTRIES + 1];      /* the entry and all before it */
mtype stageOf[ENTRIES + 1];
#define reaches(e, f) (termOf[e] > termOf[f] || termOf[e] == termOf[f] && e >= f)
#define newer(e) (stageOf[e] == Old -> OLD : NEW)
#define older(e) (stageOf[e] == New -> NEW : OLD)
#define quorum(s, e) (majority(s, newer(e)) && majority(s, older(e)))

byte term[4], last[4], commit[4];
byte leading, wiped;          /* sets of names */
byte acknowledged, elections, wipes;

#define those(test, p) ((test(p, 0) -> 1 : 0) | (test(p, 1) -> 2 : 0) | \
    (test(p, 2) -> 4 : 0) | (test(p, 3) -> 8 : 0))
#define heeds(p, q) (term[q] <= term[p] && !(wiped & bit(q)))
#define supports(p, q) (heeds(p, q) && reaches(last[p], last[q]))
#define holds(p, q) (last[q] == last[p] && term[q] == term[p])
#define trails(p, q) reaches(last[p], last[q])
#define within(s, all) (((s) & (all)) == (s))

#ifdef BUG_BARRIER_COUNTS_NEW_HALF
#define mayConfirm(p) true
#else
#define mayConfirm(p) (stageOf[last[p]] != Joint)
#endif

#define enough(s, voters) (majority(s, voters) && !majority(~(s) | wiped, voters))
#ifdef BUG_CLAIM_COUNTS_NEW_HALF
#define mayClaim(s, e) enough(s, newer(e))
#else
#define mayClaim(s, e) (enough(s, newer(e)) && enough(s, older(e)))
#endif

byte i;

inline propose(p, stage) {
  entries++;
  termOf[entries] = term[p];
  logOf[entries] = logOf[last[p]] | bit(entries);
  stageOf[entries] = stage;
  last[p] = entries;
  printf("%d proposes entry %d, as %e\n", p, entries, stageOf[entries])
}

inline enterTerm(s, next) {
  for (i : 0 .. 3) {
    term[i] = (s & bit(i) -> next : term[i]);
    commit[i] = (s & bit(i) -> 0 : commit[i])
  }
  leading = leading & ~s
}

init {
  byte p, s, next;
  d_step {
    termOf[1] = 1; logOf[1] = bit(1); stageOf[0] = Old; stageOf[1] = Old;
    for (i : 0 .. 3) { term[i] = 1; last[i] = 1 }
    leading = bit(1); commit[1] = 1; acknowledged = bit(1); next = 1
  }
  do
  :: atomic {
       select (p : 0 .. 3);
       select (s : 1 .. 15);
       if
       :: elections < ELECTIONS && entries < ENTRIES && s & bit(p) &&
              within(s, those(supports, p)) && quorum(s, last[p]) ->
            elections++; next++;
            enterTerm(s, next);
            leading = leading | bit(p);
            propose(p, stageOf[last[p]])
       :: leading & bit(p) && commit[p] == last[p] && entries < ENTRIES &&
              (stageOf[last[p]] == Joint || stageOf[last[p]] == Old && p != 0) ->
            propose(p, (stageOf[last[p]] == Old -> Joint : New))
       :: leading & bit(p) && s <= 4 && s - 1 != p && heeds(p, s - 1) ->
            printf("%d takes the log of %d\n", s - 1, p);
            term[s - 1] = term[p]; last[s - 1] = last[p]; commit[s - 1] = 0;
            leading = leading & ~bit(s - 1)
       :: leading & bit(p) && quorum(those(holds, p), last[p]) ->
            printf("%d commits entry %d\n", p, last[p]);
            commit[p] = last[p];
            assert(within(acknowledged, logOf[commit[p]]));                   /* nothing is lost */
            acknowledged = logOf[commit[p]]
       :: leading & bit(p) && commit[p] != 0 && mayConfirm(p) &&
              majority(those(heeds, p), newer(last[p])) ->
            assert(within(acknowledged, logOf[commit[p]]))                    /* no stale barrier */
       :: wipes == 0 ->
            printf("%d is wiped\n", p);
            wipes++; wiped = bit(p); leading = leading & ~wiped;
            term[p] = 0; last[p] = 0; commit[p] = 0
       :: s & wiped && s & bit(p) && within(s, those(trails, p)) && mayClaim(s, last[p]) ->
            printf("the set %d answers a bid, with the log of %d\n", s, p);
            next++;
            enterTerm(s, next);
            for (i : 0 .. 3) { last[i] = (wiped & bit(i) -> last[p] : last[i]) }
            wiped = 0
       :: true
       fi;
       p = 0; s = 0; i = 0
     }
  od
}
