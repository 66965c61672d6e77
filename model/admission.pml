/*
 * One Raft group whose disks go back in time, and its outside witnesses: the rules of admission and
 * membership in docs/internals/protocol.md.
 *
 * There are three names, A, B and C, and four processes: the last is a second one under the name
 * DOUBLE. A process that takes no step is dead, paused or cut off. A request and its reply are one
 * step, but votes and acknowledgements are collected one by one, and count after their sender has
 * forgotten them. A commit reaches the witnesses any time later.
 *
 * A log is a set of entries, one bit each. A boot number is LEAP times a small number that is drawn
 * once, in any order: that stands for the random leap, which elections never make up for.
 *
 *   ROLLBACK         a process restarts on an earlier copy of its disk
 *   TWIN             the second process starts on such a copy
 *   ELSEWHERE        it has another address than the first
 *   WIPE, REPLACE    the same two with an empty folder
 *   SECOND_ROLLBACK  C returns to its first disk. With TWIN that is two bad disks: too many states
 *   NO_WITNESSES     the witnesses remember and refuse nothing
 *   CHANGES=n        members are added and removed; with LONE, A has founded the group alone
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#ifndef STARTS
#define STARTS 1              /* of processes, on any disk */
#endif
#ifndef BOOTS
#define BOOTS STARTS
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef DOUBLE
#define DOUBLE 1
#endif
#ifdef LONE
#define FOUNDERS 1
#else
#define FOUNDERS 7
#endif
#define LEAP 8
#define ENTRIES 6             /* besides the first: a log must fit in a byte */

#define bit(n) (1 << (n))
#define max(a, b) (a > b -> a : b)
#define name(p) (p == 3 -> DOUBLE : p)
#define count(names) (((names) & 1) + ((names) >> 1 & 1) + ((names) >> 2 & 1))
#define majority(names, voters) (2 * count((names) & (voters)) > count(voters))
#define meetsEveryMajority(names, voters) (!majority(~(names), voters))
#define contains(all, some) (((all) & (some)) == (some))

mtype = { Absent, Starting, Invited, Drawn, Claiming, Follower, Candidate, Leader };
mtype = { New, Intact, Behind, Moved };

/* ---- Entries, by number. A log is known by its last entry, and 0 is the empty log. ---- */
byte entries = 1;
byte termOf[ENTRIES + 2];
byte logOf[ENTRIES + 2];      /* the entry and all before it */
byte votersOf[ENTRIES + 2];
#define reaches(e, f) (termOf[e] > termOf[f] || termOf[e] == termOf[f] && e >= f)
#define later(e, f) (reaches(e, f) -> e : f)

typedef Disk {
  mtype state;
  byte term;
  bool voted;
  byte last;
  byte roster[3]              /* by name, the highest boot heard of */
}
Disk disk[4];
Disk backup;
Disk blank;
#define voters(p) votersOf[disk[p].last]

/* ---- Processes ---- */
mtype role[4];
byte boot[4];
byte floor[4];
byte ayes[4];                 /* names that voted, have the last entry, or answered the bid */
byte intact[4];               /* those of the last kind whose disks are Intact */
byte known[4];                /* the floor that a bidder gives to those who answer */
byte asked[4];                /* the processes that a bidder has looked at */
byte commit[4];               /* of a leader, in its own term */
#define admitted(p) (role[p] == Follower || role[p] == Candidate || role[p] == Leader)

/* ---- Witnesses ---- */
byte witnessed;               /* the highest point that they acknowledged */
byte promised;

byte acknowledged;            /* the entries that clients have been told of */
byte starts, writes, elections, changes, bootsDrawn;

/* ================================ Every message ================================ */

inline become(p, next) {
  role[p] = next; ayes[p] = 0; intact[p] = 0; commit[p] = 0; known[p] = 0; asked[p] = 0
}

inline raiseTerm(p, to) {
  if
  :: to > disk[p].term ->
       disk[p].term = to; disk[p].voted = false;
       if
       :: role[p] == Candidate || role[p] == Leader -> become(p, Follower)
       :: else
       fi
  :: else
  fi
}

inline leave(p) {
  become(p, Starting); floor[p] = 0
}

inline stopIfSuperseded(p) {
  if
  :: disk[p].roster[name(p)] > boot[p] ->
       leave(p); disk[p].state = Behind; boot[p] = disk[p].roster[name(p)]
  :: else
  fi
}

#define shareBoot(p, q, n) disk[p].roster[n] = max(disk[p].roster[n], disk[q].roster[n]); \
    disk[q].roster[n] = disk[p].roster[n]

inline shareRosters(p, q) {
#ifndef BUG_NO_ROSTER
  shareBoot(p, q, 0); shareBoot(p, q, 1); shareBoot(p, q, 2);
  stopIfSuperseded(p); stopIfSuperseded(q);
#endif
  skip
}

#ifdef BUG_LEAP_UNNOTICED
#define leapt(p, q) false
#else
#define leapt(p, q) (disk[p].term / LEAP > disk[q].term / LEAP)
#endif

/* Raft's terms spread with any message, but a leap puts the receiver out of the group. */
inline hearTerm(q, p) {
  if
  :: leapt(p, q) -> leave(q)
  :: else
  fi;
  raiseTerm(q, disk[p].term)
}

#define peers(p, q) (name(p) != name(q) && role[p] != Absent && role[q] != Absent)
#define current(p, q) (disk[q].roster[name(p)] <= boot[p])
#define inTouch(p, q) (peers(p, q) && current(p, q) && current(q, p))
#define talk(p, q) (inTouch(p, q) && admitted(q) && !leapt(p, q))

/* ================================ Raft ================================ */

inline countAcks(p) {
  if
  :: majority(ayes[p], voters(p)) -> commit[p] = disk[p].last; ayes[p] = 0
  :: else
  fi
}

inline propose(p, members) {
  entries++;
  termOf[entries] = disk[p].term;
  logOf[entries] = logOf[disk[p].last] | bit(entries);
  votersOf[entries] = members;
  disk[p].last = entries;
  printf("%d proposes entry %d in term %d, with voters %d\n", p, entries, disk[p].term, members);
  ayes[p] = bit(name(p));
  countAcks(p)
}
#define mayPropose(p) (role[p] == Leader && entries <= ENTRIES)

#ifdef BUG_VOTE_BELOW_FLOOR
#define reachesFloor(p, q) true
#else
#define reachesFloor(p, q) reaches(disk[p].last, floor[q])
#endif
#define supports(q, p) (reaches(disk[p].last, disk[q].last) && reachesFloor(p, q))

inline vote(p, q) {
  d_step {
    role[p] == Candidate && talk(p, q) && supports(q, p) &&
        (disk[q].term < disk[p].term || disk[q].term == disk[p].term && !disk[q].voted) ->
    shareRosters(p, q);
    raiseTerm(q, disk[p].term);
    disk[q].voted = true;
    printf("%d votes for %d\n", q, p);
    ayes[p] = ayes[p] | bit(name(q))
  }
}

inline replicate(p, q) {
  d_step {
    role[p] == Leader && talk(p, q) && voters(p) & bit(name(q)) && disk[q].term <= disk[p].term ->
    shareRosters(p, q);
    raiseTerm(q, disk[p].term);
    become(q, Follower);
    disk[q].last = disk[p].last;
    printf("%d takes the log of %d\n", q, p);
    if
    :: reaches(disk[q].last, floor[q]) -> disk[q].state = Intact; floor[q] = 0
    :: else
    fi;
    ayes[p] = (commit[p] == disk[p].last -> 0 : ayes[p] | bit(name(q)));
    countAcks(p)
  }
}

/* A request that is refused or dropped still spreads rosters and terms. */
inline brush(p, q) {
  d_step {
    p < q && peers(p, q) ->
    printf("%d and %d hear of each other\n", p, q);
    shareRosters(p, q);
    if
    :: admitted(p) && admitted(q) -> hearTerm(p, q); hearTerm(q, p)
    :: else
    fi
  }
}

/* ================================ Clients and witnesses ================================ */

#if defined(NO_WITNESSES) || defined(BUG_NO_PROMISE)
#define accepted(p) (commit[p] != 0)
#else
#define accepted(p) (commit[p] != 0 && disk[p].term >= promised)
#endif

inline acknowledge(p) {
  printf("%d acknowledges entry %d\n", p, commit[p]);
  assert(contains(logOf[commit[p]], acknowledged) ||
      contains(acknowledged, logOf[commit[p]]));                      /* nothing is lost */
  acknowledged = acknowledged | logOf[commit[p]];
#ifndef NO_WITNESSES
  witnessed = later(commit[p], witnessed)
#endif
}

#define confirms(p, q) (talk(p, q) && disk[q].term <= disk[p].term -> bit(name(q)) : 0)
#define confirming(p) (confirms(p, 0) | confirms(p, 1) | confirms(p, 2) | confirms(p, 3))
#ifdef BUG_LEADER_REMOVES_ITSELF
#define passesBarrier(p) (2 * (1 + count(confirming(p) & voters(p))) > count(voters(p)))
#define mayChange(p, n) (voters(p) != bit(n))
#else
#define passesBarrier(p) majority(bit(name(p)) | confirming(p), voters(p))
#define mayChange(p, n) (n != name(p))
#endif

/* ================================ Membership ================================ */

inline change(p, n) {
  d_step {
    mayPropose(p) && changes < CHANGES && mayChange(p, n) && commit[p] == disk[p].last ->
    changes++;
    propose(p, (voters(p) ^ bit(n)))
  }
}

/* ================================ Admission ================================ */

#define mayDraw(p, n) (role[p] == Starting && n <= BOOTS && !(bootsDrawn & bit(n)) \
    && n * LEAP > boot[p] && n * LEAP > disk[p].term)

inline draw(p, n) {
  bootsDrawn = bootsDrawn | bit(n);
  boot[p] = n * LEAP;
  disk[p].roster[name(p)] = boot[p];
  printf("%d draws boot %d\n", p, boot[p])
}

inline admit(p) {
  printf("%d is admitted, with floor %d\n", p, floor[p]);
  become(p, Follower);
  if
  :: reaches(disk[p].last, floor[p]) -> disk[p].state = Intact; floor[p] = 0
  :: else
  fi
}

/* Through a leader, which stores the new boot and then commits an entry without the newcomer. */
inline askLeader(p, q, n) {
  d_step {
    mayDraw(p, n) && inTouch(p, q) && mayPropose(q) ->
    draw(p, n);
    shareRosters(p, q);
    propose(q, voters(q));
    role[p] = Invited;
    floor[p] = entries
  }
}

#ifdef BUG_FLOOR_UNCOMMITTED
#define floorIsCommitted(p, q) true
#else
#define floorIsCommitted(p, q) contains(logOf[commit[q]], logOf[floor[p]])
#endif

inline hearLeader(p, q) {
  d_step {
    role[p] == Invited && role[q] == Leader && disk[q].term == termOf[floor[p]] &&
        floorIsCommitted(p, q) && !leapt(p, q) ->
    raiseTerm(p, disk[q].term);
    admit(p)
  }
}

#ifdef BUG_EMPTY_DISKS_COUNT
#define quorum(names, sound, voters) majority(names, voters)
#else
#define quorum(names, sound, voters) (majority(names, voters) && meetsEveryMajority(sound, voters))
#endif

inline enterClaim(q, p) {
#ifndef BUG_CLAIM_KEEPS_TERMS
  raiseTerm(q, boot[p]);
#endif
  skip
}

inline countAnswer(p, q) {
  floor[p] = later(floor[p], disk[q].last);
  ayes[p] = ayes[p] | bit(name(q));
  intact[p] = intact[p] | (disk[q].state == Intact -> bit(name(q)) : 0)
}

/*
 * Without a leader: draw a boot, get the witnesses' promise, and bid the boot as a term. The bid
 * carries a floor, which reaches the witnesses' point and the log of each peer that is asked.
 * The code also checks beforehand whether a bid can work, which only takes behaviours away.
 */
inline prepare(p, n) {
  d_step { mayDraw(p, n) -> draw(p, n); enterClaim(p, p); role[p] = Drawn }
}

inline look(p, q) {
  known[p] = (p == q || asked[p] & bit(q) -> later(known[p], disk[q].last) : known[p])
}

inline seekPromise(p, others) {
  d_step {
    role[p] == Drawn && !(others & bit(p)) && (role[3] != Absent || others < bit(3)) && promised <= boot[p] ->
    printf("%d gets the witnesses' promise\n", p);
#ifndef NO_WITNESSES
    promised = boot[p];
#endif
#ifndef BUG_WITNESSES_IGNORED
    known[p] = witnessed;
#endif
    asked[p] = others;
#ifndef BUG_CLAIM_WITHOUT_FLOOR
    look(p, p); look(p, 0); look(p, 1); look(p, 2); look(p, 3);
#endif
    role[p] = Claiming;
    countAnswer(p, p)
  }
}

inline bid(p, q) {
  d_step {
    role[p] == Claiming && asked[p] & bit(q) && inTouch(p, q) && disk[q].term <= boot[p] ->
    printf("%d answers the bid of %d\n", q, p);
    shareRosters(p, q);
    enterClaim(q, p);
    floor[q] = (admitted(q) && !reaches(disk[q].last, known[p]) ->
        later(floor[q], known[p]) : floor[q]);
    countAnswer(p, q)
  }
}

inline finishClaim(p) {
  d_step {
    role[p] == Claiming && disk[p].term <= boot[p] && votersOf[floor[p]] & bit(name(p)) &&
        quorum(ayes[p], intact[p], votersOf[floor[p]]) ->
    floor[p] = later(floor[p], known[p]);
    admit(p)
  }
}

/* ================================ Operators ================================ */

inline copy(from, to) {
  to.state = from.state; to.term = from.term; to.voted = from.voted; to.last = from.last;
  to.roster[0] = from.roster[0]; to.roster[1] = from.roster[1]; to.roster[2] = from.roster[2]
}

inline start(p) {
  starts++;
  printf("%d starts on a disk that is %e, with entry %d\n", p, disk[p].state, disk[p].last);
  leave(p);
  boot[p] = disk[p].roster[name(p)];
  if
  :: starts == STARTS -> copy(blank, backup)  /* Nobody will use it, so it only adds states. */
  :: else
  fi
}

inline startEmpty(p) {
  copy(blank, disk[p]);
  disk[p].state = New;
  start(p)
}

#define eachPeer(step) :: step(_pid, 0) :: step(_pid, 1) :: step(_pid, 2) :: step(_pid, 3)
#define eachSet(step, n) \
    :: step(_pid, (n)) :: step(_pid, (n + 1)) :: step(_pid, (n + 2)) :: step(_pid, (n + 3))
#define eachBoot(step, x) :: step(_pid, x, 1) :: step(_pid, x, 2) :: step(_pid, x, 3)

active [4] proctype Process() {
  role[0] != 0;
end:
  do
  :: d_step { admitted(_pid) && role[_pid] != Leader && elections < ELECTIONS &&
         voters(_pid) & bit(name(_pid)) && supports(_pid, _pid) ->
       elections++;
       printf("%d stands\n", _pid);
       become(_pid, Candidate); disk[_pid].term++; disk[_pid].voted = true;
       ayes[_pid] = bit(name(_pid)) }
  :: d_step { role[_pid] == Candidate && majority(ayes[_pid], voters(_pid)) && entries <= ENTRIES ->
       become(_pid, Leader); propose(_pid, voters(_pid)) }
  :: d_step { mayPropose(_pid) && commit[_pid] == disk[_pid].last && writes < WRITES ->
       writes++; propose(_pid, voters(_pid)) }
  :: d_step { accepted(_pid) -> acknowledge(_pid) }
  :: d_step { accepted(_pid) && passesBarrier(_pid) ->
       printf("%d passes a barrier\n", _pid);
       assert(contains(logOf[commit[_pid]], acknowledged)) }             /* no stale barrier */
  eachPeer(vote)
  eachPeer(replicate)
  eachPeer(brush)
  :: change(_pid, 0)
  :: change(_pid, 1)
  :: change(_pid, 2)
  eachBoot(askLeader, 0)
  eachBoot(askLeader, 1)
  eachBoot(askLeader, 2)
  eachBoot(askLeader, 3)
  eachPeer(hearLeader)
  :: prepare(_pid, 1)
  :: prepare(_pid, 2)
  :: prepare(_pid, 3)
  eachSet(seekPromise, 0)
  eachSet(seekPromise, 4)
  eachSet(seekPromise, 8)
  eachSet(seekPromise, 12)
  eachPeer(bid)
  :: finishClaim(_pid)
  od
}

init {
  byte first, i;
  atomic {
    /* A or B leads, and every founder has its first entry. */
    select (first : 0 .. 1);
    first = (FOUNDERS & bit(first) -> first : 0);
    d_step {
      votersOf[0] = FOUNDERS; votersOf[1] = FOUNDERS; termOf[1] = 1; logOf[1] = bit(1);
      for (i : 0 .. 2) {
        role[i] = Follower; disk[i].state = Intact; disk[i].term = 1; disk[i].voted = true;
        disk[i].last = (FOUNDERS & bit(i) -> 1 : 0)
      }
      role[3] = Absent;
      role[first] = Leader; ayes[first] = FOUNDERS; commit[first] = 1; acknowledge(first);
#if defined(ROLLBACK) || defined(TWIN)
      copy(disk[DOUBLE], backup);
#endif
      first = 0; i = 0
    }
  }
end:
  do
  :: d_step { starts < STARTS -> start(0) }
  :: d_step { starts < STARTS -> start(1) }
  :: d_step { starts < STARTS -> start(2) }
#if defined(ROLLBACK) || defined(TWIN)
  :: d_step { starts < STARTS -> printf("backup\n"); copy(disk[DOUBLE], backup) }
#endif
#ifdef ROLLBACK
  :: d_step { starts < STARTS -> copy(backup, disk[DOUBLE]); start(DOUBLE) }
#endif
#ifdef SECOND_ROLLBACK
  :: d_step { starts < STARTS ->
       copy(blank, disk[2]); disk[2].state = Intact; disk[2].term = 1; disk[2].last = 1; start(2) }
#endif
#if defined(ELSEWHERE) && !defined(BUG_MOVED_DISK_COUNTS)
  :: d_step { starts < STARTS -> copy(backup, disk[3]); disk[3].state = Moved; start(3) }
#elif defined(TWIN)
  :: d_step { starts < STARTS -> copy(backup, disk[3]); start(3) }
#endif
#ifdef WIPE
  :: d_step { starts < STARTS -> startEmpty(0) }
  :: d_step { starts < STARTS -> startEmpty(1) }
  :: d_step { starts < STARTS -> startEmpty(2) }
#endif
#ifdef REPLACE
  :: d_step { starts < STARTS -> startEmpty(3) }
#endif
  od
}
