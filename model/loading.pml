/*
 * A cluster that is founded closed, loaded and opened: rule I9 of docs/internals/protocol.md.
 *
 * One key, two servers and two loaders of one source. One server at a time owns the key, as the
 * other models show. The leader's messages reach a server in order, or the session breaks. The
 * controllers may be put back to a copy from while the cluster was closed. If a range has moved
 * since, that copy halts, and is rebuilt as lost controllers are. Those see from
 * storage's tokens that the cluster was founded closed. Before the opening, a recovery may give up
 * the key's storage group, and keep the banner's.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

mtype = { UNKNOWN, CLOSED, OPEN, NEWS, GRANT, NONE, LOADING, OPENED };

#define NOBODY 2

mtype banner = NONE;
byte rewrites;                /* stands for the banner's version */
bool stored, deleted;         /* the key in storage, and whether an application has deleted it */

bool closed = true;           /* the controllers' log */
bool confirmed;               /* the leader has seen that storage agrees with "closed" */
bool movedSinceOpening;
byte granted = NOBODY;
byte faults;

mtype heard[2] = UNKNOWN;
bool inSession[2], owns[2];
bool waiting[2];              /* a loader's write has arrived at this server */
chan session[2] = [3] of { mtype };

inline hangUp(s) {
  inSession[s] = false;
  do
  :: session[s] ? _
  :: empty(session[s]) -> break
  od
}

inline newLeader() {
  hangUp(0); hangUp(1); confirmed = false
}

inline open() {
  closed = false;
#ifndef BUG_NEWS_MAY_FOLLOW_A_GRANT
  if :: inSession[0] -> session[0] ! NEWS :: else fi;
  if :: inSession[1] -> session[1] ! NEWS :: else fi
#endif
}

inline grant(s) {
  owns[0] = false; owns[1] = false; granted = s; movedSinceOpening = !closed;
  hangUp(1 - s);
  session[s] ! GRANT
}

#ifdef BUG_OLD_COPY_BELIEVED
#define mayGrant true
#else
#define mayGrant (!closed || confirmed)
#endif

active proctype Controllers() {
end:
  do
  :: atomic { closed && banner == OPENED -> open() }
  :: atomic { closed && banner != OPENED -> confirmed = true }
  :: atomic { mayGrant && granted != 0 && inSession[0] && len(session[0]) < 2 -> grant(0) }
  :: atomic { mayGrant && granted != 1 && inSession[1] && len(session[1]) < 2 -> grant(1) }
  :: atomic { faults < 3 -> faults++; newLeader() }
  :: atomic { faults < 3 && !movedSinceOpening -> faults++; newLeader(); closed = true }
  :: atomic { faults < 3 -> faults++; newLeader();
       owns[0] = false; owns[1] = false; granted = NOBODY; movedSinceOpening = true;
       if :: banner != OPENED -> stored = false :: skip fi;
#ifndef BUG_RECOVERY_KEEPS_VERSIONS
       if :: banner == LOADING -> rewrites++ :: else fi;
#endif
#if defined(BUG_RECOVERY_IGNORES_MARKS)
       closed = false
#elif defined(BUG_NO_MARK_MEANS_OPEN)
       closed = banner == LOADING
#else
       closed = banner != OPENED
#endif
     }
  od
}

inline welcome(s) {
#if defined(BUG_WELCOME_IS_NO_NEWS)
  heard[s] = (closed || heard[s] == CLOSED -> CLOSED : OPEN);
#elif defined(BUG_SERVER_CLOSES_AGAIN)
  heard[s] = (closed -> CLOSED : OPEN);
#else
  heard[s] = (closed && heard[s] != OPEN -> CLOSED : OPEN);
#endif
  inSession[s] = true; owns[s] = granted == s
}

#ifdef BUG_CHECKED_ON_ARRIVAL
#define mayCommit true
#else
#define mayCommit (heard[s] == CLOSED)
#endif

#ifdef BUG_ANSWERS_BEFORE_WELCOME
#define answers (heard[s] != CLOSED)
#else
#define answers (heard[s] == OPEN)
#endif

proctype Server(byte s) {
end:
  do
  :: atomic { !inSession[s] -> welcome(s) }
  :: atomic { session[s] ? NEWS -> heard[s] = OPEN }
  :: atomic { session[s] ? GRANT -> owns[s] = true }
  :: atomic { faults < 3 -> faults++; hangUp(s) }
  :: atomic { faults < 3 -> faults++; hangUp(s); /* A restart, after which it has a new lease. */
       heard[s] = UNKNOWN; owns[s] = false; waiting[s] = false;
       if :: granted == s -> granted = NOBODY :: else fi }
  :: atomic { waiting[s] && owns[s] -> waiting[s] = false;
       if :: mayCommit -> assert(!deleted); stored = true :: else fi }
  :: atomic { answers -> assert(stored || deleted) } /* Any server may read as a deputy. */
  :: atomic { answers && owns[s] -> stored = false; deleted = true }
  od
}

#define someServerTakesIt (owns[0] && heard[0] == CLOSED || owns[1] && heard[1] == CLOSED)

active [2] proctype Loader() {
  byte seen;
end_begin:
  atomic { someServerTakesIt && banner != OPENED -> banner = LOADING };
end_write:
  do
  :: atomic { heard[0] == CLOSED -> waiting[0] = true }
  :: atomic { heard[1] == CLOSED -> waiting[1] = true }
  :: break
  od;
#ifndef BUG_FAILED_RUN_OPENS
end_read_back:
  atomic { stored -> seen = rewrites };
#endif
end_open:
  atomic { someServerTakesIt && seen == rewrites -> banner = OPENED }
}

init { atomic { run Server(0); run Server(1) } }
