/*
 * One range, two cache servers, and controllers whose state can go back in time: rules I4 to I6 of
 * docs/protocol.md. At any moment the controllers may be replaced by an earlier copy, or by empty
 * ones. They cannot tell; only storage's guard shows it. Servers live on, and hear what they hear.
 *
 * A lease is one bit here: "still running at its holder". Timing is the subject of ownership.pml,
 * so the controllers end a lease that they know of only once it has stopped running. They cannot
 * wait for one that they have forgotten, except in a recovery, which outwaits any lease.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define SERVERS 2
#define NOBODY 2
#define GRANTS 3              /* in one run */
#define RESTORES 2
#define SKIP (GRANTS + 1)     /* more than any forgotten leader has issued */

typedef Assignments {
  byte last;                  /* the last token issued */
  byte owner = NOBODY;
  byte token;
  bool fenced;                /* it is recorded that the owner's guard is in */
  bool leased[SERVERS]
};

#define assign(to, from) \
  to.last = from.last; to.owner = from.owner; to.token = from.token; to.fenced = from.fenced; \
  to.leased[0] = from.leased[0]; to.leased[1] = from.leased[1]

/* ---- Controllers ---- */
Assignments live, copy, wiped;
mtype = { Unvouched, Vouched, Halted, Recovering };
mtype phase = Vouched;
byte grants, restores;

/* ---- Storage ---- */
byte guard;
byte guardHolder = NOBODY;
byte stored;                  /* the token of the last write */

/* ---- Servers ---- */
bool running[SERVERS];        /* the lease, by the holder's clocks */
byte held[SERVERS];           /* the token of its range, or 0 */
bool guardIn[SERVERS];
bool recorded[SERVERS];
byte cached[SERVERS];         /* what it would answer with */

#ifdef BUG_SERVE_UNRECORDED
#define serves(s) (running[s] && guardIn[s])
#else
#define serves(s) (running[s] && guardIn[s] && recorded[s])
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

#ifdef BUG_RECOVERY_DOES_NOT_WAIT
#define leasesOver true
#else
#define leasesOver (!running[0] && !running[1])
#endif

inline drop(s) {
  held[s] = 0; guardIn[s] = false; recorded[s] = false; cached[s] = 0
}

inline grantTo(s) {
  grants++; live.last++; live.owner = s; live.token = live.last; live.fenced = false
}

active [SERVERS] proctype Server() {
  byte highest;               /* the highest token that this lease has been granted */
#define me _pid
end:
  do
  :: d_step { phase == Vouched && !live.leased[me] ->             /* joins, with a new lease */
       drop(me); highest = 0; live.leased[me] = true; running[me] = true }
  :: d_step { live.leased[me] && mayRenew(me) ->                  /* renews, and hears of its range */
       if
       :: live.owner != me -> drop(me); running[me] = true
       :: live.owner == me && live.token == held[me] -> recorded[me] = live.fenced; running[me] = true
       :: live.owner == me && live.token != held[me] ->
            drop(me);
            if
            :: live.token > highest -> held[me] = live.token; highest = live.token; running[me] = true
            :: else -> running[me] = false                        /* I5: gives the lease up */
            fi
       fi }
  :: d_step { running[me] -> running[me] = false }                /* lapses */
  :: d_step { held[me] > 0 && !guardIn[me] &&                     /* installs, however late */
              (held[me] > guard || held[me] == guard && guardHolder == me) ->
       guard = held[me]; guardHolder = me; guardIn[me] = true; cached[me] = stored }
  :: d_step { phase == Vouched && guardIn[me] && live.owner == me && live.token == held[me] ->
       live.fenced = true }
  :: d_step { serves(me) && guard == held[me] ->                  /* writes */
       stored = held[me]; cached[me] = stored }
  :: d_step { serves(me) -> assert(cached[me] == stored) }        /* a hit */
  :: d_step { phase == Vouched && grants < GRANTS && live.leased[me] && live.owner == NOBODY ->
       grantTo(me) }
  :: d_step { phase == Vouched && live.owner == me && held[me] == live.token ->
       drop(me); live.owner = NOBODY }                            /* releases */
  :: d_step { phase == Vouched && live.leased[me] && !running[me] ->       /* its lease is ended */
       live.leased[me] = false;
       live.owner = (live.owner == me -> NOBODY : live.owner) }
  od
}

active proctype Controllers() {
end:
  do
  :: d_step { phase == Vouched -> assign(copy, live) }
  :: d_step { restores < RESTORES -> restores++; assign(live, copy); phase = Unvouched }
  :: d_step { restores < RESTORES -> restores++; assign(live, wiped); phase = Unvouched }
  :: d_step { (phase == Unvouched || phase == Vouched) && behind -> phase = Halted }
  :: d_step { phase == Unvouched && !behind -> live.last = live.last + SKIP; phase = Vouched }
  :: d_step { phase == Halted ->                                  /* recover: the fence */
       guard = guard + SKIP; guardHolder = NOBODY; phase = Recovering }
  :: d_step { phase == Recovering && leasesOver ->
       assign(live, wiped); live.last = guard; phase = Vouched }
  od
}
