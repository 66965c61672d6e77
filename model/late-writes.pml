/*
 * A batch that comes late, twice or through another gateway: rule C13 of docs/internals/protocol.md. Its
 * author reads two keys, and grants both. Copies of the command reach two gateways at any time, and
 * wait there for any time, while others put and delete the keys and the range changes tokens. The
 * batch may commit only once, whole, and only if nobody has written either key since it was read.
 *
 * A stamp stands for a key's version, or its absence's bound. absences.pml shows that a bound does.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define RIVALS 3               /* writes by others */
#define COPIES 3
#define NONE 0
#define GRANTED 1
#define OTHER 2

/* ---- The owner, with storage ---- */
byte value[2];
byte stamp[2] = 1;
byte last = 1;                 /* G5: versions only rise */
byte rivals;
bool moved;

/* ---- The author, and the command that it sends ---- */
bool read[2];
byte named[2];                 /* a stamp, or 0 for "any absence" */
byte seen[2];
byte copies;

/* ---- What the promise is about ---- */
bool unseen;                   /* a key has been written since it was read */
byte commits;

inline write(key, what) {
  value[key] = what;
#ifdef BUG_EMPTY_DELETE_KEEPS_VERSION
  if :: what != NONE || before != NONE -> last++; stamp[key] = last :: else fi;
#else
  last++; stamp[key] = last;
#endif
  unseen = unseen || read[key]
}

inline rival(key, what) {
  d_step { rivals < RIVALS -> rivals++; before = value[key]; write(key, what); before = 0 }
}

active proctype Others() {
  byte before;
end:
  do
  :: rival(0, NONE)
  :: rival(0, OTHER)
  :: rival(1, NONE)
  :: rival(1, OTHER)
  /* A new guard ends every absence. */
  :: d_step { !moved -> moved = true; last++;
       stamp[0] = (value[0] == NONE -> last : stamp[0]);
       stamp[1] = (value[1] == NONE -> last : stamp[1]) }
  od
}

inline look(key) {
  d_step {
    read[key] = true; seen[key] = value[key];
#ifdef BUG_VERSION_ZERO
    named[key] = (value[key] == NONE -> 0 : stamp[key])
#else
    named[key] = stamp[key]
#endif
  }
}

active proctype Author() {
  look(0);
  look(1);
  copies = COPIES              /* its library, and the network, do the rest */
}

#if defined(BUG_VALUES_COMPARED)
#define holds(key) (value[key] == seen[key])
#elif defined(BUG_GATEWAY_READS_VERSION)
#define holds(key) (stamp[key] == fresh[key])
#else
#define holds(key) (stamp[key] == named[key] || (named[key] == 0 && value[key] == NONE))
#endif

#if defined(BUG_PLAIN_WRITE)
#define passes true
#elif defined(BUG_KEY_WITH_NO_VERSION)
#define passes holds(0)
#elif defined(BUG_CONDITION_IN_CONNECTION)
#define passes (reconnected || (holds(0) && holds(1)))
#else
#define passes (holds(0) && holds(1))
#endif

/* A gateway remembers nothing, so a restart or a new connection is only another turn of this loop. */
active [2] proctype Gateway() {
  byte before = GRANTED, fresh[2];
  bool reconnected;
end:
  do
  :: d_step { copies > 0 -> reconnected = copies < COPIES; copies--;
#ifdef BUG_GATEWAY_READS_VERSION
       fresh[0] = stamp[0]; fresh[1] = stamp[1]
#endif
     };
     /* B1, C7: the owner checks and writes in one step. */
#ifdef BUG_CHECK_APART_FROM_WRITE
     if
     :: passes -> skip;
#else
     if
     :: atomic { passes ->
#endif
          d_step { assert(commits == 0 && !unseen); commits++; write(0, GRANTED); write(1, GRANTED) }
#ifndef BUG_CHECK_APART_FROM_WRITE
        }
#endif
     :: skip                   /* a conflict, a refusal, or a copy that is lost */
     fi
  od
}
