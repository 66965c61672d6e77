/*
 * A copy of the database comes up as a primary, for a drill or to take over, while the former
 * primary may run on: rules H6 and H7 of docs/internals/postgres-history.md. history.pml has the rest.
 *
 * The copy is of one of three kinds, and has the former primary's note of adoption like any other
 * row. One cache server can reach the former primary throughout, and may be dead or cut off from
 * the controller. The operator may adopt the copy, or accept a loss, without stopping anything.
 * With ONE_NAME the address has one host, and the operator's word is to point that name at the copy.
 * The server acknowledges only what the controller has recorded (H8).
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define WRITES 2

/* A promoted standby or a dump on another host, the same files there, or a restore in place. */
mtype = { PROMOTED, FILES, IN_PLACE };

/* ---- Database ---- */
mtype kind;
byte onPrimary, onCopy;
bool up;                                /* the copy is a primary */
bit notedHost, notedLineage;            /* the copy's note. The former primary's names 0 and 0 */
#define host (kind != IN_PLACE)
#define lineage (kind != FILES)

/* ---- Operator ---- */
bool word, accepted;

/* ---- Controller ---- */
byte level;
bool answered, leaseEnded, newLife, overwritten;

/* ---- Server ---- */
bool inTerm = true, valid = true;       /* valid outlasts the term, and an answer renews it (L10) */
bool closed;
byte confirmed, acknowledged;

#ifdef ONE_NAME
#define seen (up && word)
#elif defined(BUG_ANY_PRIMARY_WILL_DO)
#define seen up
#elif defined(BUG_NOTE_OMITS_HOST)
#define seen (up && notedLineage == lineage)
#elif defined(BUG_NOTE_OMITS_LINEAGE)
#define seen (up && notedHost == host)
#else
#define seen (up && notedHost == host && notedLineage == lineage)  /* H6 */
#endif

#ifdef BUG_ADOPTION_ACCEPTS_LOSS
#define whole (word || onCopy >= level)
#else
#define whole (onCopy >= level)          /* H3 */
#endif

#ifdef BUG_UNRECORDED_ACKNOWLEDGED
#define recorded confirmed
#else
#define recorded (level < confirmed -> level : confirmed)
#endif

#ifdef BUG_READ_OUTSIDE_TERM
#define mayRead true
#else
#define mayRead inTerm                  /* H7 */
#endif

#ifdef BUG_RENEWAL_OUTSIDE_TERM
#define mayRenew true
#else
#define mayRenew inTerm                 /* H7 */
#endif

#ifdef BUG_NO_GRACE
#define lapsed true
#else
#define lapsed (closed || !valid)       /* L10 */
#endif

proctype Database() {
end:
  do
  :: d_step { !up -> onCopy = onPrimary }
  :: up = true
  :: d_step { up -> word = true; notedHost = host; notedLineage = lineage }
  :: d_step { seen && onCopy < level && !newLife -> accepted = true }
  od
}

proctype Server() {
end:
  do
  :: d_step { valid && !closed && onPrimary < WRITES -> onPrimary++ }
  :: d_step { !closed -> confirmed = onPrimary }
  :: d_step { acknowledged < recorded ->
       acknowledged = recorded; assert(!newLife || accepted || acknowledged <= onCopy) }
  :: d_step { !leaseEnded && confirmed > level -> level = confirmed }
  :: d_step { seen && !leaseEnded ->
       closed = true; level = (confirmed > level -> confirmed : level); answered = true }
  :: inTerm = false
  :: d_step { !inTerm -> valid = false }
  :: d_step { !closed && mayRenew -> valid = true }
  :: d_step { valid && !closed -> assert(!overwritten) }   /* a hit */
  :: d_step { !closed && mayRead -> assert(!overwritten) } /* a read from the former primary */
  od
}

proctype Controller() {
  bool graceOver;
end:
  do
  :: d_step { !inTerm -> leaseEnded = true }
  :: d_step { seen && !newLife && (answered || leaseEnded) && (accepted || whole) ->
       newLife = true; assert(word); assert(accepted || acknowledged <= onCopy) }
  :: d_step { newLife && lapsed -> graceOver = true }
  :: d_step { graceOver -> overwritten = true }
  od
}

init {
  atomic {
    if
    :: kind = PROMOTED
    :: kind = FILES
    :: kind = IN_PLACE
    fi;
    run Database(); run Server(); run Controller()
  }
}
