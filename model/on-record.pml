/*
 * One write in a group of three, and who may be shown it: rule G11 of docs/internals/protocol.md.
 *
 * Any voter and the controllers may be silent for any time. In the end every process dies, so that
 * only disks and the controllers' point remember anything. One disk goes back, and any two voters
 * go on, unless they lack what the point names.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

bool stored[3];
bool applied[3];
bool onRecord[3];             /* as far as this voter knows */
bool marked;
bool seen;                    /* by the writer or by a reader */
byte leader;

#define copies (stored[0] + stored[1] + stored[2])
#define leads (leader == _pid)

#ifdef BUG_ACKNOWLEDGED_OFF_RECORD
#define mayAcknowledge true
#else
#define mayAcknowledge onRecord[_pid]
#endif

#if defined(BUG_READ_OFF_RECORD)
#define mayShow true
#elif defined(BUG_SUCCESSOR_SHOWS_ALL)
#define mayShow (onRecord[_pid] || _pid != 0)
#else
#define mayShow onRecord[_pid]
#endif

#ifdef BUG_FOLLOWER_ANSWERS_WHAT_IT_APPLIED
#define answer applied[_pid]
#else
#define answer onRecord[_pid]
#endif

active [3] proctype Voter() {
end:
  do
  :: stored[_pid] = true
  :: d_step { copies >= 2 -> applied[_pid] = true }
  :: d_step { stored[_pid] -> leader = _pid }
  :: d_step { leads && applied[_pid] -> marked = true }
  :: d_step { leads && applied[_pid] && (copies == 3 || marked) -> onRecord[_pid] = true }
  :: d_step { onRecord[leader] -> onRecord[_pid] = true }          /* hears the leader's news */
  :: d_step { answer -> onRecord[leader] = true }                  /* and answers it */
  :: d_step { onRecord[_pid] = false }                             /* restarts */
  :: d_step { leads && applied[_pid] && mayAcknowledge -> seen = true }
  :: d_step { leads && applied[_pid] && mayShow -> seen = true }
  od
}

#define keeps(v) (stored[v] && v != rolledBack && v != absent)

active proctype Disaster() {
  byte rolledBack, absent;
  select (rolledBack : 0 .. 2);
  select (absent : 0 .. 2);
  assert(!seen || marked || keeps(0) || keeps(1) || keeps(2))      /* it stays, or the group waits */
}
