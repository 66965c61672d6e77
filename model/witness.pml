/*
 * One range, two cache servers, and controllers whose state can go back in time: rules I4 to I6 of
 * docs/protocol.md. At any moment the controllers may be replaced by an earlier copy, or by empty
 * ones. They cannot tell; only storage's guard shows it. Servers live on, and hear what they hear.
 *
 * A lease is one bit here: "still running at its holder". Timing is the subject of ownership.pml,
 * so the controllers end a lease that they know of only once it has stopped running. They cannot
 * wait for one that they have forgotten, except in a recovery, which outwaits any lease.
 *
 * RESERVED adds the move in one commit, M4 and M5. There a server may also serve on storage's word
 * (L10), which only the grace after a fence of an unreleased range outlasts. Wipes are left out.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define SERVERS 2
#define NOBODY 2
#ifndef GRANTS
#define GRANTS 3              /* in one run */
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
#define SKIP (2 * GRANTS + 4)     /* more than any forgotten leader has issued */

typedef Assignments {
  byte last;                  /* the last token issued */
  byte owner = NOBODY;
  byte token;
  bool fenced;                /* it is recorded that the owner's guard is in */
  bool unreleased;            /* L10: its fence is recorded only after the grace */
  byte leased[SERVERS]        /* 0, or which join it was */
};

#define assign(to, from) \
  to.last = from.last; to.owner = from.owner; to.token = from.token; to.fenced = from.fenced; \
  to.unreleased = from.unreleased; \
  to.leased[0] = from.leased[0]; to.leased[1] = from.leased[1]

/* ---- Controllers ---- */
Assignments live, copy, wiped;
mtype = { Unvouched, Vouched, Halted, Recovering };
mtype phase = Vouched;
byte grants, restores;
byte lent;                    /* M4: the reserved token, once server 1 has been asked to install it */
bool renewed[SERVERS];        /* M5: with this leader */
bool heardReleased;

/* ---- Storage ---- */
byte guard;
byte guardHolder = NOBODY;
byte stored;                  /* the token of the last write */

/* ---- Servers ---- */
bool running[SERVERS];        /* the lease, by the holder's clocks */
byte held[SERVERS];           /* the token of its range, or 0 */
bool guardIn[SERVERS];
bool recorded[SERVERS];
bool released[SERVERS];       /* M4: it has stopped, and the controllers have yet to act on that */
bool word[SERVERS];           /* L10: storage has renewed its lease */
byte early;                   /* M4: the token that server 1 is installing, */
bool earlyIn;                 /* and whether that is in */
byte cached[SERVERS];         /* what it would answer with */

#ifdef BUG_SERVE_UNRECORDED
#define serves(s) (running[s] && guardIn[s])
#else
#define serves(s) ((running[s] || word[s]) && guardIn[s] && recorded[s] && !released[s])
#endif

#ifdef BUG_UNVOUCHED_REVIVES
#define mayRenew(s) (phase == Vouched || phase == Unvouched)
#else
#define mayRenew(s) (phase == Vouched || phase == Unvouched && running[s])
#endif

#ifdef BUG_WITNESS_IGNORED
#define behind false
#else
#define behind (guard > live.last)
#endif

#if !defined(RESERVED)
#define inDoubt false
#else
#define inDoubt (guard == live.last + 1 && live.last > 0)         /* M5 */
#endif

#define isSilent(s) (live.leased[s] && !renewed[s])
#ifdef BUG_SILENT_SERVERS_TRUSTED
#define allCheckedIn true
#else
#define allCheckedIn (!isSilent(0) && !isSilent(1))
#endif

#if defined(RESERVED) && !defined(BUG_RESERVED_NOT_PASSED_OVER)
#define passOverReserved live.last++
#else
#define passOverReserved skip
#endif

#ifdef BUG_RECOVERY_DOES_NOT_WAIT
#define leasesOver true
#else
#define leasesOver (!running[0] && !running[1] && !word[0] && !word[1])
#endif

inline drop(s) {
  held[s] = 0; guardIn[s] = false; recorded[s] = false; cached[s] = 0;
  released[s] = false; word[s] = false
}

inline newLeader() {
  phase = Unvouched; lent = 0; renewed[0] = false; renewed[1] = false; heardReleased = false;
#ifdef RESERVED
  live.unreleased = (live.unreleased || live.owner != NOBODY && !live.fenced)
#endif
}

inline endLease(s) {
  live.leased[s] = false;
  if
  :: live.owner == s -> live.owner = NOBODY;
#ifdef RESERVED
     live.unreleased = true
#endif
  :: else
  fi
}

inline grantTo(s) {
  grants++; passOverReserved; live.last++; live.owner = s; live.token = live.last; live.fenced = false
}

#define JOINS 3
byte joins;

#ifdef BUG_RECORDED_BEFORE_RELEASE
#define releaseConfirmed true
#else
#define releaseConfirmed (released[0] && held[0] == live.token)
#endif

inline checkIn(s) {
#ifdef RESERVED
  renewed[s] = (phase == Unvouched);
  heardReleased = (heardReleased || phase == Unvouched && released[s])
#else
  skip
#endif
}

active [SERVERS] proctype Server() {
  byte highest;               /* the highest token that this lease has been granted */
  byte lease = 1;
#define me _pid
end:
  do
  :: d_step { phase == Vouched && !live.leased[me] && joins < JOINS ->  /* joins, with a new lease */
       drop(me); highest = 0; running[me] = true;
#ifdef RESERVED
       early = (me == 1 -> 0 : early); earlyIn = (me != 1 && earlyIn);
       joins++; lease = joins; passOverReserved;
#endif
       live.leased[me] = lease }
  :: d_step { live.leased[me] == lease && mayRenew(me) ->         /* renews, and hears of its range */
       if
       :: live.owner != me -> drop(me); running[me] = true; checkIn(me)
       :: live.owner == me && live.token == held[me] -> recorded[me] = live.fenced; running[me] = true;
            checkIn(me)
       :: live.owner == me && live.token != held[me] ->
            drop(me);
            if
            :: live.token > highest -> held[me] = live.token; highest = live.token; running[me] = true;
                 checkIn(me);
                 if
                 :: me == 1 && earlyIn && early == live.token ->  /* M4: no second install */
                      guardIn[me] = true; cached[me] = stored; early = 0; earlyIn = false
                 :: else
                 fi
            :: else -> running[me] = false                        /* I5: gives the lease up */
            fi
       fi }
  :: d_step { running[me] -> running[me] = false }                /* lapses */
  :: d_step { held[me] > 0 && !guardIn[me] &&                     /* installs, however late */
              (held[me] > guard || held[me] == guard && guardHolder == me) ->
       guard = held[me]; guardHolder = me; guardIn[me] = true; cached[me] = stored }
  :: d_step { phase == Vouched && guardIn[me] && live.owner == me && live.token == held[me] &&
              !(live.unreleased && word[1 - me]) ->               /* L10: the grace */
       live.fenced = true; live.unreleased = false }
  :: d_step { serves(me) && guard == held[me] ->                  /* writes */
       stored = held[me]; cached[me] = stored }
  :: d_step { serves(me) -> assert(cached[me] == stored) }        /* a hit */
  :: d_step { phase == Vouched && grants < GRANTS && live.leased[me] && live.owner == NOBODY ->
       grantTo(me) }
  :: d_step { phase == Vouched && live.owner == me && held[me] == live.token ->
       drop(me); live.owner = NOBODY }                            /* releases */
  :: d_step { phase == Vouched && live.leased[me] && !running[me] ->       /* its lease is ended */
       endLease(me) }
#ifdef RESERVED
  :: d_step { !word[me] && serves(me) && guard == held[me] && guardHolder == me -> word[me] = true }
  :: d_step { word[me] -> word[me] = false }
  :: d_step { me == 0 && serves(me) -> released[me] = true; word[me] = false }
  :: d_step { me == 1 && phase == Vouched && live.owner == 0 && live.fenced &&
              live.leased[1] == lease &&
              lent == 0 && early == 0 && grants < GRANTS ->       /* M4: the token is lent */
       grants++; lent = live.last + 1; early = lent }
  :: d_step { me == 1 && early > guard && !earlyIn ->
       guard = early; guardHolder = me; earlyIn = true }
  :: d_step { me == 0 && phase == Vouched && lent == live.last + 1 && earlyIn && early == lent &&
              live.owner == 0 && live.leased[1] && releaseConfirmed ->       /* M4: the one commit */
       live.last++; live.owner = 1; live.token = live.last; live.fenced = true; lent = 0 }
#endif
  od
}

active proctype Controllers() {
end:
  do
  :: d_step { phase == Vouched && restores < RESTORES -> assign(copy, live) }
  :: d_step { restores < RESTORES -> restores++; assign(live, copy); newLeader();
#ifdef RESERVED
       assign(copy, wiped)
#endif
     }
#ifndef RESERVED
  :: d_step { restores < RESTORES -> restores++; assign(live, wiped); newLeader() }
#endif
  :: d_step { (phase == Unvouched || phase == Vouched) && behind && !inDoubt -> phase = Halted }
#ifdef RESERVED
  :: d_step { phase == Unvouched && inDoubt && allCheckedIn ->    /* M5 */
       live.last = live.last + SKIP; phase = Vouched }
  :: d_step { phase == Unvouched && inDoubt && !allCheckedIn &&
              !(isSilent(0) && running[0]) && !(isSilent(1) && running[1]) ->
       live.last++;
#ifndef BUG_RELEASED_RANGE_TRUSTED
       if :: heardReleased -> live.owner = NOBODY; live.unreleased = true :: else fi;
#endif
       if :: isSilent(0) -> endLease(0) :: else fi;
       if :: isSilent(1) -> endLease(1) :: else fi }
#endif
  :: d_step { phase == Unvouched && !behind -> live.last = live.last + SKIP; phase = Vouched }
#ifndef RESERVED
  :: d_step { phase == Halted ->                                  /* recover: the fence */
       guard = guard + SKIP; guardHolder = NOBODY; phase = Recovering }
  :: d_step { phase == Recovering && leasesOver ->
       assign(live, wiped); live.last = guard; phase = Vouched }
#endif
  od
}
