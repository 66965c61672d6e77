/*
 * A design that is not built: each replica builds a load's files by itself, and one entry of the log
 * adopts them. See journal/loads-straight-into-storage.md.
 *
 * Three replicas, of which any may be wiped. One catches up from any peer: by that peer's snapshot
 * if its log is cut, and otherwise from its log, which does not have the files. A replica cuts its
 * log only behind a marker, and with the files in its snapshot. The loader appends the entry once
 * every replica has said twice, within one start, that it has cut its log.
 *
 * Each BUG_ name breaks one rule, and an assertion must then fail.
 */

#define MARKER 1
#define ADOPTION 2

byte last;                    /* of the group's log */
byte length[3], start[3];
bool files[3], cut[3];
byte wipes;

inline catchUpFrom(p) {
  if
  :: cut[p] && length[r] < MARKER -> files[r] = true; cut[r] = true
  :: else
  fi;
  length[r] = length[p];
  assert(length[r] < ADOPTION || files[r])
}

proctype Replica(byte r) {
end_of_life:
  do
  :: atomic { wipes < 3 && length[(r + 1) % 3] == last && length[(r + 2) % 3] == last ->
       wipes++; start[r]++; length[r] = 0; files[r] = false; cut[r] = false }
  :: atomic { length[r] < length[(r + 1) % 3] -> catchUpFrom((r + 1) % 3) }
  :: atomic { length[r] < length[(r + 2) % 3] -> catchUpFrom((r + 2) % 3) }
  :: atomic { last < ADOPTION -> files[r] = true }
#ifndef BUG_NO_CUT
  :: atomic { files[r] && length[r] >= MARKER -> cut[r] = true }
#endif
  od
}

#ifdef BUG_NO_CUT
#define isReady(r) files[r]
#else
#define isReady(r) cut[r]
#endif

inline append() {
  atomic { length[0] == last -> last++; length[0] = last; assert(last < ADOPTION || files[0]) }
}

active proctype Loader() {
  byte seen[3], i;
  append();
  for (i : 0 .. 2) {
end_first:
    atomic { isReady(i) -> seen[i] = start[i] }
  }
#ifndef BUG_ONE_ROUND
  for (i : 0 .. 2) {
end_second:
#ifdef BUG_ANY_START
    isReady(i)
#else
    isReady(i) && seen[i] == start[i]
#endif
  }
#endif
  append()
}

init { atomic { run Replica(0); run Replica(1); run Replica(2) } }
