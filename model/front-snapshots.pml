/*
 * A read in two steps of two fronted keys, which SQL transactions change together (F5, F6, S4, S6).
 *
 * front.pml shows that an entry is fresh, so here a drop and a fill are one step each. An answer that
 * could not be kept is "fleeting": it was true at one instant, and has no age. Values come back, so
 * equal values prove nothing about the time in between. The read must show one instant that is not
 * before its start, and must end within three rounds whatever the writer does, or however long it stalls.
 */
#ifndef WRITES
#define WRITES 2
#endif
#define NONE 255
#define ALONE(k) (10 + k)

byte commits; /* Both keys have the value commits % 2. */
bool intent;
byte entry[2] = NONE, entryVersion[2], entrySince[2], versions;
byte underWay = NONE; /* What a fill of key 0 has read, which cannot be kept. */

/* The client's clock, and its answers. seen is the commit that an answer shows. */
byte now = 1;
byte seen[2], version[2], from[2], until[2], group[2];
bool fleeting[2];

#define NEEDS_CONFIRMING(k) (group[0] != group[1] && until[k] < from[1 - k])

active proctype writer() {
end:
  do
  :: commits < WRITES -> intent = true; entry[0] = NONE; entry[1] = NONE; commits++; intent = false
  od
}

inline fill(k) {
  versions++; entry[k] = commits; entryVersion[k] = versions;
#ifndef BUG_FILL_HAS_AGE
  entrySince[k] = now
#endif
}

active proctype others() {
  if
  :: atomic { !intent && entry[0] == NONE -> fill(0) }
  :: atomic { !intent && entry[1] == NONE -> fill(1) }
  :: atomic { intent -> underWay = commits }
  :: skip
  fi
}

inline take(k, commit, named, since) {
  if
  :: version[k] != named || since < from[k] -> from[k] = since
  :: else /* S2: a version's age counts from any earlier sight of it. */
  fi;
  contradicted = contradicted || (k == 0 && version[0] != 0 && seen[0] % 2 != commit % 2);
  seen[k] = commit; version[k] = named; until[k] = sent
}

inline ask(k) {
  atomic {
    if
    :: entry[k] == NONE && !intent -> fill(k)
    :: skip /* A hit, or the server has no lease from the database. */
    fi;
    group[k] = ALONE(k); fleeting[k] = entry[k] == NONE;
    if
    :: !fleeting[k] -> take(k, entry[k], entryVersion[k], entrySince[k])
#ifdef BUG_FLEETING_HAS_AGE
    :: fleeting[k] -> versions++; take(k, commits, versions, 0)
#elif defined(BUG_VERSION_FROM_VALUE)
    :: fleeting[k] -> take(k, commits, 100 + commits % 2, now)
#else
    :: fleeting[k] -> versions++; take(k, commits, versions, now)
#endif
#ifdef BUG_LATE_READER_SHARES_FLEETING
    :: fleeting[k] && underWay != NONE -> versions++; take(k, underWay, versions, now)
#endif
    fi
  }
}

inline send() {
  atomic { sent = now; now++ }
}

active proctype client() {
  byte atStart, sent, round = 1;
  bool contradicted, confirm[2];
  atStart = commits;
  send(); ask(0);
  assert(seen[0] >= atStart);
  send(); ask(1);
  do
  :: atomic { !contradicted && (NEEDS_CONFIRMING(0) || NEEDS_CONFIRMING(1)) ->
       confirm[0] = NEEDS_CONFIRMING(0); confirm[1] = NEEDS_CONFIRMING(1); round++ }
     assert(round <= 3);
     send();
     if
#if defined(BUG_VERSION_FROM_VALUE) /* The aim of such a version would be to confirm it. */
     :: round == 3 ->
#elif defined(BUG_NEVER_TOGETHER)
     :: false ->
#else
     :: round == 3 || (confirm[0] && fleeting[0]) || (confirm[1] && fleeting[1]) ->
#endif
        atomic {
          versions++; take(0, commits, versions, now);
#ifdef BUG_TOGETHER_IN_TWO_STATEMENTS
        } atomic {
#endif
          take(1, commits, versions, now); group[0] = 1; group[1] = 1
        }
     :: else ->
        if :: confirm[0] -> ask(0) :: else fi;
        if :: confirm[1] -> ask(1) :: else fi
     fi
  :: else -> break
  od;
  assert(contradicted || seen[0] % 2 == seen[1] % 2)
}
