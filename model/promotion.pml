/*
 * A standby is promoted while the former primary may run on, with one cache server that may be dead
 * or cut off from the controller: rules H6 and H7 of docs/internals/postgres-history.md. history.pml has the rest.
 *
 * The standby is one of four kinds. The server can reach the primary throughout, and the store's
 * address names both hosts. An operator may accept the doubt without stopping anything.
 * With ONE_NAME the address names one host, so nobody can be asked. Nor can an UNSEEN copy, of which
 * neither the primary nor the address knows, and for that one the operator does not accept.
 * After the promotion, a new standby may confirm the former primary's commits.
 * The server acknowledges only what the controller has recorded (H8). An OLD_SERVER, of release
 * 0.3.2, does not wait for that.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define WRITES 2

mtype = { AWAITED, SPARE, UNAWAITED, UNSEEN };  /* SPARE: commits wait, but for another standby */

/* ---- Database ---- */
mtype kind;
byte onPrimary, onStandby;
bool promoted, newStandby, departed, departureCopied;

/* ---- Controller ---- */
byte mark;
bool answered, leaseEnded, accepted, newLife, overwritten;
bool fenced;                            /* the server's ranges were taken over on the former primary */

/* ---- Server ---- */
bool inTerm = true, valid = true;       /* valid outlasts the term, and storage renews it (L10) */
bool closed;
byte confirmed, acknowledged;

#if defined(OLD_SERVER) || defined(BUG_UNRECORDED_ACKNOWLEDGED)
#define recorded confirmed
#else
#define recorded (mark < confirmed -> mark : confirmed)
#endif

/* NO_H6 shows what H6 is for: it holds only if every host is named, and no server is old. */
#if defined(BUG_SILENT_LEASE_TRUSTED) || defined(NO_H6)
#define vouched true
#elif defined(ONE_NAME)
#define vouched (answered || fenced || departureCopied)
#elif defined(BUG_SPARE_STANDBY_VOUCHES)
#define vouched (answered || fenced || kind != UNAWAITED)
#else
#define vouched (answered || fenced || departureCopied || kind == AWAITED)  /* H6 */
#endif

/* H7: a named standby is asked. Behind one name, one that a leader has seen confirms a commit. */
#ifdef BUG_ONLY_COMMITS_PROVE
#define unpromoted (kind != AWAITED || !promoted)
#elif defined(BUG_ANY_STANDBY_PROVES)
#define unpromoted (!promoted || (kind == AWAITED && newStandby))
#elif defined(BUG_UNNAMED_STANDBY_IGNORED)
#define unpromoted (kind != AWAITED || !promoted)
#elif defined(ONE_NAME)
#define unpromoted (kind == AWAITED && !promoted)
#else
#define unpromoted (!promoted)
#endif

#ifdef BUG_FENCED_SERVER_READS
#define proof (kind == UNSEEN || unpromoted)
#else
#define proof (!fenced && (kind == UNSEEN || unpromoted))
#endif

#ifdef BUG_READ_WITHOUT_PROOF
#define mayRead true
#else
#define mayRead (inTerm || proof)
#endif

#ifdef BUG_RENEWAL_WITHOUT_PROOF
#define mayRenew true
#else
#define mayRenew proof
#endif

proctype Database() {
end:
  do
  :: d_step { !promoted -> onStandby = onPrimary; departureCopied = departed }
  :: promoted = true
#ifndef OLD_SERVER
  :: d_step { promoted -> newStandby = true }
#endif
  od
}

proctype Server() {
end:
  do
  :: d_step { valid && !closed && !fenced && onPrimary < WRITES -> onPrimary++ }
  :: d_step { !closed && (kind != AWAITED || onStandby == onPrimary || newStandby) -> confirmed = onPrimary }
  :: d_step { acknowledged < recorded ->
       acknowledged = recorded; assert(!newLife || accepted || acknowledged <= onStandby) }
  :: d_step { !leaseEnded && confirmed > mark -> mark = confirmed }
  :: d_step { promoted && !leaseEnded ->
       closed = true; mark = (confirmed > mark -> confirmed : mark); answered = true }
#ifdef BUG_DEPARTS_WITH_OPEN_GATE
  :: departed = true
#else
  :: d_step { closed = true; departed = true }             /* it stops, and tells the primary */
#endif
  :: inTerm = false
  :: d_step { !inTerm -> valid = false }
  :: d_step { !closed && !fenced && mayRenew -> valid = true }
  :: d_step { valid && !closed -> assert(!overwritten) }   /* a hit */
  :: d_step { !closed && mayRead -> assert(!overwritten) } /* a read from the primary */
  od
}

proctype Controller() {
  bool graceOver;
end:
  do
  :: d_step { !inTerm -> leaseEnded = true }
  :: d_step { leaseEnded && !newLife && !fenced -> fenced = true; mark = onPrimary }
  :: d_step { promoted && leaseEnded && !newLife && kind != UNSEEN -> accepted = true }
  :: d_step { promoted && !newLife && (answered || leaseEnded) &&
         (accepted || (onStandby >= mark && vouched)) ->
       newLife = true; assert(accepted || acknowledged <= onStandby) }
  :: d_step { newLife && (closed || !valid) -> graceOver = true }  /* L10 */
  :: d_step { graceOver -> overwritten = true }
  od
}

init {
  atomic {
    if
    :: kind = AWAITED
    :: kind = SPARE
    :: kind = UNAWAITED
#ifndef NO_H6
    :: kind = UNSEEN
#endif
    fi;
    run Database(); run Server(); run Controller()
  }
}
