/*
 * The gateways' marks (docs/gateway.md, "Transactions and restarts"). A client sends WATCH, or with
 * MULTI defined a MULTI, loses its connection, and sends the rest on a new one to any gateway. The
 * rest must neither commit over a broken watch nor be applied as a plain write.
 *
 * It assumes what the README lists as known issues: the client is back before its mark is swept,
 * a MULTI's mark commits and its gateway has seen the break or died, and that MULTI's EXEC has not
 * run. The hold on a first write, which is for one that has, only makes New slower.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define BEATS 4

/* ---- The cluster ---- */
byte version;                  /* of the watched key */
bool marked;
byte markedVersion, markedBeats;

/* ---- The old connection, at its gateway ---- */
bool begun;
byte watched, beats;
bool out;                      /* a write of the mark is on its way */
bool answered;                 /* the client has had the reply, and will not send the command again */
bool failed, broken, seen;

/* ---- The new connection ---- */
bool looked, suspect, holds, over;
byte taken, firstBeats;

active proctype Revoker() {
end:
  do
  :: d_step { version < 2 -> version++ }
  od
}

active proctype Old() {
end:
  do
  :: d_step { !begun && !seen -> begun = true; watched = version; beats = 1; out = true }
  :: d_step { out -> marked = true; markedVersion = watched; markedBeats = beats; out = false }
#ifdef BUG_REPLY_BEFORE_MARK
  :: d_step { begun && !broken && !answered -> answered = true }
#else
  :: d_step { marked && !broken && !answered -> answered = true }
#endif
  :: d_step { begun && !out && !seen && beats < BEATS -> beats++; out = true }
#ifndef MULTI
  /* Its EXEC fails, and the reply may be lost. The mark stays for the same commands. */
  :: d_step { answered && !seen && !failed && version != watched -> failed = true;
#ifdef BUG_FAILED_EXEC_REMOVES_MARK
       marked = false;
#endif
     }
#endif
  :: d_step { !broken -> broken = true }
  :: d_step { broken && !seen -> seen = true;
#ifdef BUG_CLOSE_REMOVES_MARK
       marked = false;
#endif
     }
  od
}

#ifdef MULTI
#ifdef BUG_ONE_BEAT_SHOWS_LIFE
#define ENOUGH 1
#else
#define ENOUGH 2
#endif

active proctype New() {
end:
  do
  :: d_step { seen && !looked -> looked = true; suspect = marked; firstBeats = markedBeats }
#ifdef BUG_UNREADABLE_MEANS_NONE
  :: d_step { seen && !looked -> looked = true }
#endif
  :: d_step { suspect && (!marked || markedBeats >= firstBeats + ENOUGH) -> suspect = false }
  /* The plain write. */
  :: d_step { looked && !suspect && !over -> over = true; assert(!answered) }
  od
}
#else
active proctype New() {
end:
  do
  /* At its own first WATCH, or at its EXEC. A later mark is not a suspect. */
#ifdef BUG_OPEN_CONNECTION_TRUSTED
  :: d_step { broken && !looked -> looked = true; suspect = marked && seen; taken = markedVersion }
#else
  :: d_step { broken && !looked -> looked = true; suspect = marked; taken = markedVersion }
#endif
  :: d_step { suspect && !marked -> suspect = false }
  /* The commit, whose batch checks the watch that it has taken on (B3). */
#ifdef BUG_CHECK_BEFORE_COMMIT
  :: d_step { looked && !holds && (!suspect || version == taken) -> holds = true }
  :: d_step { holds && !over -> over = true; assert(!answered || version == watched) }
#else
  :: d_step { looked && !over && (!suspect || version == taken) -> over = true;
       assert(!answered || version == watched) }
#endif
  od
}
#endif
