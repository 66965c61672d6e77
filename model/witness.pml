/*
 * Two cache servers, and controllers whose state can go back in time: rules I4 to I7 and L12 of
 * docs/internals/protocol.md. At any moment the controllers may be replaced by an earlier copy. They cannot
 * tell; only storage's guards show it. Servers live on, and hear what they hear.
 *
 * By default there is one position, and the controllers may also be wiped and recovered. With
 * GROUPS there are two, each a tablet, in two storage groups. One range straddles both until it is
 * cut, and a tablet may move to the other group. A leader acts once the first group has answered it.
 * Otherwise any group may be silent towards anybody for any time.
 *
 * A lease's term is one bit here: "still running at its holder". Timing is the subject of
 * ownership.pml, so the controllers end a lease that they know of only once it has stopped running.
 * They cannot wait for one that they have forgotten, except in a recovery, which outwaits any lease.
 * With WORD, a server may also serve on storage's word (L10), which the grace of a fence outlasts.
 *
 * With FLOORS, the last tablet may lose its guard and its floor once (G6). It then knows only the
 * tokens of its records, and takes no guard until a leader has given it a floor.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#ifdef GROUPS
#define N 2
#define LAST 1
#else
#define N 1
#define LAST 0
#endif
#ifndef TOKENS
#define TOKENS 2              /* issued in one run, after the first */
#endif
#ifndef RESTORES
#define RESTORES 1
#endif
#ifndef COPY_BY
#define COPY_BY TOKENS        /* how many may have been issued when the copy is made */
#endif
#ifndef ELECTIONS
#define ELECTIONS 0           /* besides those after a restore */
#endif
#ifndef JOINS
#define JOINS 2               /* leases in one run, of which each server begins with one */
#endif
#define SKIP (TOKENS + 1)     /* more than any forgotten leader has issued */
#define NOBODY 2

#define each(step) step(0); if :: N == 2 -> step(LAST) :: else fi

typedef Assignments {
  byte last;                  /* the last token issued */
  bool straddles = LAST;      /* both positions are one range */
  byte owner[N] = NOBODY;
  byte token[N];
  bool fenced[N];             /* it is recorded that the owner's guard is in */
  byte doubt[N];              /* I7: 0, or the last token issued when the doubt began */
  byte lease[2]
};

#define assignAt(to, from, p) \
  to.owner[p] = from.owner[p]; to.token[p] = from.token[p]; to.fenced[p] = from.fenced[p]; \
  to.doubt[p] = from.doubt[p]
#define assign(to, from) \
  to.last = from.last; to.straddles = from.straddles; assignAt(to, from, 0); assignAt(to, from, LAST); \
  to.lease[0] = from.lease[0]; to.lease[1] = from.lease[1]

/* ---- Controllers ---- */
Assignments live, copy, wiped;
mtype = { Looking, Acting, Halted, Recovering };
mtype phase = Acting;
bool answered[N];             /* to this leader, before it acts */
bool copied;
byte tokens, restores, elections;
byte joins = 2;

/* ---- Storage ---- */
byte guard[N];
byte guardLease[N];
byte written[N];              /* the highest token of any record */
byte floor[N];
bool floorless[N];
bool floorWasLost;
bool ownFloor;                /* it was given since the last restore */
bool moved;                   /* the second tablet has gone from group 1 to group 0 */
#define groupOf(p) (moved -> 0 : p)

/* ---- Servers ---- */
typedef Holding {
  byte token;                 /* or 0 */
  bool guardIn;
  bool recorded;
  bool serving;               /* the tenure has begun, and outlasts fresh tokens */
  bool suspended;             /* L12 */
  bool unfenced;              /* when storage was last asked, whether or not it answered */
  bool stale                  /* the other server has written since this one cached the key */
};
Holding holdings[2 * N];
byte started;
byte lease[2];
bool running[2] = true;       /* the term, by the holder's clocks */
bool word[2];                 /* L10 */
bool inherited[2];            /* the term that is running was granted by an earlier leader */
#define mine(p) holdings[_pid * N + (p)]
#define other(p) holdings[(1 - _pid) * N + (p)]

#define serves(p) ((running[_pid] || word[_pid]) && mine(p).serving && !mine(p).suspended)
#define stands(p) (guardLease[p] == lease[_pid])
#define anyDoubt (live.doubt[0] || live.doubt[LAST])
#define vouched (phase == Acting && !anyDoubt)

/* A range is named by its first position, and `end` is its last. */
#define isRange(p) (p == 0 || !live.straddles)
#define end(p) (live.straddles -> LAST : p)
#ifdef BUG_RANGE_JUDGED_BY_ITS_START
#define trusted(p) (!live.doubt[p])
#else
#define trusted(p) (!live.doubt[p] && !live.doubt[end(p)])
#endif
#ifdef BUG_GRANT_IN_DOUBT
#define mayGrant(p) true
#else
#define mayGrant(p) trusted(p)
#endif
#ifdef BUG_FRESH_TOKEN_IN_DOUBT
#define mayRefresh(p) true
#else
#define mayRefresh(p) trusted(p)
#endif

#ifdef BUG_SERVE_UNRECORDED
#define mayBegin(p) (mine(p).guardIn)
#else
#define mayBegin(p) (mine(p).guardIn && mine(p).recorded)
#endif

#if defined(BUG_UNVOUCHED_REVIVES)
#define isCovered(p) true
#elif defined(BUG_WORD_COVERS_WAITING_TENURES)
#define isCovered(p) word[_pid]
#else
#define isCovered(p) (word[_pid] && mine(p).serving)
#endif

#ifdef BUG_PARTLY_VOUCHED_RESUMES
#define resumesAll (phase == Acting)
#else
#define resumesAll vouched
#endif

#ifdef BUG_DOUBT_JUDGED_BY_LAST_TOKEN
#define limit(p) live.last
#else
#define limit(p) (live.doubt[p] -> live.doubt[p] : live.last)
#endif

#ifdef BUG_RECORDS_NOT_SHOWN
#define recorded(p) 0
#else
#define recorded(p) written[p]
#endif

/* A leader outwaits the terms of earlier ones, and storage's word from before its last answer. */
#ifdef BUG_FLOOR_DOES_NOT_WAIT
#define outlasted(s) true
#elif defined(BUG_FLOOR_OUTWAITS_ONLY_TERMS)
#define outlasted(s) (!inherited[s])
#else
#define outlasted(s) (!inherited[s] && !(word[s] && holdings[s * N + LAST].unfenced))
#endif

#ifdef BUG_FLOOR_IN_DOUBT
#define mayGiveFloor (phase == Acting)
#else
#define mayGiveFloor vouched
#endif

#ifdef BUG_TABLET_JUDGED_BY_ITS_GROUP
#define highest(p) (moved && guard[LAST - p] > guard[p] -> guard[LAST - p] : guard[p])
#else
#define highest(p) (floorless[p] -> recorded(p) : (floor[p] > guard[p] -> floor[p] : guard[p]))
#endif

#ifdef BUG_WITNESS_IGNORED
#define behind(p) false
#elif defined(BUG_FLOOR_IN_DOUBT)
#define behind(p) (highest(p) > limit(p) && !(ownFloor && highest(p) == floor[p]))
#else
#define behind(p) (highest(p) > limit(p))
#endif

#ifdef BUG_RECOVERY_DOES_NOT_WAIT
#define leasesOver true
#else
#define leasesOver (!running[0] && !running[1] && !word[0] && !word[1])
#endif

inline drop(p) {
  mine(p).token = 0; mine(p).guardIn = false; mine(p).recorded = false; mine(p).serving = false;
  mine(p).suspended = false; mine(p).unfenced = false; mine(p).stale = false
}

inline giveUpLease() {
  each(drop); lease[_pid] = 0; running[_pid] = false; word[_pid] = false; highestGranted = 0;
  inherited[_pid] = false
}

/* I5: a server gives up a lease whose grants go backwards. */
#define isPast(p) \
  (live.owner[p] == _pid && live.token[p] != mine(p).token && live.token[p] <= highestGranted)

inline hear(p) {
  if
  :: live.owner[p] != _pid -> drop(p)
  :: else ->
     mine(p).guardIn = (mine(p).guardIn && mine(p).token == live.token[p]);
     mine(p).token = live.token[p];
     mine(p).recorded = live.fenced[p];
     highestGranted = (live.token[p] > highestGranted -> live.token[p] : highestGranted);
     if
     :: resumesAll -> mine(p).suspended = false
     :: !resumesAll && !running[_pid] && !isCovered(p) -> mine(p).suspended = true
     :: else
     fi
  fi
}

/* A round of questions to storage (L10), in which `silent` names a position that gets no answer. */
inline ask(p, silent) {
  mine(p).unfenced = (mine(p).serving && stands(p));
  if
#ifdef BUG_SILENCE_CONFIRMS
  :: mine(p).serving && p != silent -> mine(p).suspended = !stands(p)
#else
  :: mine(p).serving -> mine(p).suspended = (!stands(p) || p == silent)
#endif
  :: else
  fi
}
#define round(silent) d_step { !running[_pid] && (mine(0).serving || mine(LAST).serving) -> \
  ask(0, silent); ask(LAST, silent); word[_pid] = true }

inline free(p) {
  if
  :: live.owner[p] == _pid -> live.owner[p] = NOBODY; live.token[p] = 0; live.fenced[p] = false
  :: else
  fi
}

inline issue(p) {
  tokens++; live.last++; live.token[p] = live.last; live.token[end(p)] = live.last
}

#define raises(p, token) (token > guard[p] && token > floor[p] && !floorless[p])
#define mayInstall(p, token, holder) (raises(p, token) || token == guard[p] && guardLease[p] == holder)
#define isIn(p) (guard[p] == live.token[p] && guardLease[p] == live.lease[_pid])
#define inGrace(p) (word[1 - _pid] && other(p).unfenced)
#define owns(p) (phase == Acting && isRange(p) && live.owner[p] == _pid)

#ifdef FLOORS
#define noteWritten(p) written[p] = guard[p]
#define inherit(s) inherited[s] = running[s]
#else
#define noteWritten(p) skip
#define inherit(s) skip
#endif

#define STEPS_AT(p) \
  :: d_step { mine(p).token > 0 && !mine(p).guardIn &&            /* installs, however late */ \
              mayInstall(p, mine(p).token, lease[_pid]) -> \
       guard[p] = mine(p).token; guardLease[p] = lease[_pid]; mine(p).guardIn = true } \
  :: d_step { running[_pid] && !mine(p).serving && mayBegin(p) -> /* begins, within a term */ \
       mine(p).serving = true } \
  :: d_step { running[_pid] && mine(p).serving && mine(p).suspended && stands(p) -> \
       mine(p).suspended = false }                                /* L12: resumes */ \
  :: d_step { serves(p) && guard[p] == mine(p).token && stands(p) ->       /* writes */ \
       other(p).stale = other(p).serving; noteWritten(p) } \
  :: d_step { serves(p) -> assert(!mine(p).stale) }               /* a hit */ \
  :: d_step { phase == Acting && isRange(p) && live.owner[p] == NOBODY && live.lease[_pid] && \
              tokens < TOKENS && mayGrant(p) ->                   /* is granted the range */ \
       issue(p); live.owner[p] = _pid; live.owner[end(p)] = _pid } \
  :: d_step { owns(p) && tokens < TOKENS && mayRefresh(p) -> issue(p) }    /* a fresh token */ \
  :: d_step { owns(p) && trusted(p) && !live.fenced[p] &&         /* L7: the leader installs */ \
              raises(p, live.token[p]) && raises(end(p), live.token[p]) -> \
       guard[p] = live.token[p]; guardLease[p] = live.lease[_pid]; \
       guard[end(p)] = live.token[p]; guardLease[end(p)] = live.lease[_pid] } \
  :: d_step { owns(p) && !live.fenced[p] && !inGrace(p) && !inGrace(end(p)) && \
              (isIn(p) && isIn(end(p)) ||                         /* its fence is recorded */ \
               mine(p).token == live.token[p] && mine(p).guardIn && mine(end(p)).guardIn) -> \
       live.fenced[p] = true; live.fenced[end(p)] = true } \
  :: d_step { owns(p) && live.lease[_pid] == lease[_pid] && mine(p).token == live.token[p] -> \
       if :: live.straddles -> each(drop); each(free)             /* releases */ \
          :: else -> drop(p); free(p) fi }

inline serveFromTheStart(p) {
  live.owner[p] = 0; live.token[p] = 1; live.fenced[p] = true; guard[p] = 1; guardLease[p] = 1;
  mine(p).token = 1; mine(p).guardIn = true; mine(p).recorded = true; mine(p).serving = true;
  highestGranted = 1; live.last = 1
}

active [2] proctype Server() {
  byte highestGranted;
  d_step { started++; lease[_pid] = _pid + 1; live.lease[_pid] = _pid + 1;
           if :: _pid == 0 -> each(serveFromTheStart) :: else fi }
  started == 2;
end:
  do
  :: d_step { phase == Acting && !live.lease[_pid] && joins < JOINS ->     /* joins anew */
       giveUpLease(); joins++; lease[_pid] = joins; live.lease[_pid] = joins }
  :: d_step { (phase == Looking || phase == Acting) &&            /* renews, and hears of its ranges */
              lease[_pid] && live.lease[_pid] == lease[_pid] ->
       if
       :: isPast(0) || isPast(LAST) -> giveUpLease()
       :: else -> each(hear); running[_pid] = true; word[_pid] = false; inherited[_pid] = false;
            mine(0).unfenced = false; mine(LAST).unfenced = false
       fi }
  :: d_step { running[_pid] -> running[_pid] = false;             /* its term ends */
       inherited[_pid] = false }
  :: d_step { phase == Acting && live.lease[_pid] && !running[_pid] ->     /* its lease is ended */
       live.lease[_pid] = 0; each(free) }
#ifdef WORD
  :: round(N)
  :: round(0)
  :: round(LAST)
  :: d_step { word[_pid] ->
       word[_pid] = false; mine(0).unfenced = false; mine(LAST).unfenced = false }
#endif
  STEPS_AT(0)
#ifdef GROUPS
  STEPS_AT(1)
#endif
  od
}

inline newLeader() {
  phase = Looking; answered[0] = false; answered[LAST] = false; inherit(0); inherit(1);
#ifdef BUG_DOUBT_ENDS_WITH_ITS_LEADER
  live.doubt[0] = 0; live.doubt[LAST] = 0
#endif
}

/* With GROUPS nobody recovers, so a halt would only take steps away, and it is left out. */
#ifdef GROUPS
#define halt skip
#else
#define halt phase = Halted
#endif

/* A group's answer names its tablets. The planted bug goes by where they used to be. */
inline judge(p, group) {
  if
  :: groupOf(p) == group && behind(p) -> halt; assert(restores > 0)
#ifdef BUG_ANSWER_COVERS_OLD_ROUTES
  :: groupOf(p) != group && p == group -> answered[p] = true
#endif
  :: groupOf(p) == group && !behind(p) -> answered[p] = true
  :: else
  fi
}

inline settle(p) {
  if
  :: answered[p] -> live.doubt[p] = 0
  :: !answered[p] && phase == Looking && !live.doubt[p] -> live.doubt[p] = live.last
  :: else
  fi;
  answered[p] = false
}

#define look(group) d_step { phase == Looking || phase == Acting -> judge(0, group); judge(LAST, group); \
  if :: phase == Acting -> each(settle) :: else fi }

active proctype Controllers() {
  started == 2;
end:
  do
  :: d_step { phase == Acting && restores < RESTORES && !copied && tokens <= COPY_BY ->
       assign(copy, live); copied = true }
  :: d_step { restores < RESTORES && copied -> restores++; assign(live, copy); newLeader();
       ownFloor = false;
       copied = (restores < RESTORES);
       if :: !copied -> assign(copy, wiped) :: else fi }
  :: d_step { elections < ELECTIONS && phase == Acting -> elections++; newLeader() }
  :: look(0)
  :: d_step { phase == Looking && answered[0] ->                  /* I4, I5, I7 */
       each(settle); live.last = live.last + SKIP; phase = Acting }
#ifdef FLOORS
  :: d_step { !floorWasLost -> floorWasLost = true; floorless[LAST] = true;
       guard[LAST] = 0; guardLease[LAST] = 0 }
  :: d_step { floorless[LAST] && mayGiveFloor && outlasted(0) && outlasted(1) ->
       live.last++; floor[LAST] = live.last; floorless[LAST] = false; ownFloor = true }
#endif
#ifdef GROUPS
  :: look(1)
  :: d_step { phase == Acting && live.straddles -> live.straddles = false }    /* a split, or I7's cut */
#ifdef TABLETS_MOVE
  :: d_step { !moved -> moved = true }
#endif
#elif !defined(FLOORS)
  :: d_step { restores < RESTORES -> restores++; assign(live, wiped); newLeader() }
  :: d_step { phase == Halted ->                                  /* recover: the fence */
       guard[0] = guard[0] + SKIP; guardLease[0] = 0; phase = Recovering }
  :: d_step { phase == Recovering && leasesOver ->
       assign(live, wiped); live.last = guard[0]; phase = Acting }
#endif
  od
}
