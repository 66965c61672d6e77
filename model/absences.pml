/*
 * A grant that rests on a read of an absent key: rule C12 of docs/internals/protocol.md. One key is put and
 * deleted while its range changes tokens and storage drops tombstones. The grant may pass its check
 * only if no put and no delete has landed since the read. Leases are in read-leases.pml.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define WRITES 3
#define TOKENS 3
#define version(token, number) (10 * (token) + (number))

/* ---- Storage ---- */
byte guard = 1;
byte last;                     /* the version of the value or of the tombstone, or 0 */
bool present;
#define stamp (last > version(guard, 0) -> last : version(guard, 0))

/* ---- Owners ---- */
byte granted = 1;              /* the newest token, whose guard may not be in yet */
byte sequence[TOKENS + 1];
byte out;                      /* the version of the write that is out, or 0 */
bool outDeletes;
bool marked;                   /* false while that write has only its version */
byte writes;

/* ---- The read ---- */
byte bound;
bool bounded, answered;
bool changed;                  /* since the answer, a write of the key has landed */

active proctype Owners() {
end:
  do
  :: d_step { out == 0 && writes < WRITES -> writes++; sequence[guard]++;
       out = version(guard, sequence[guard]); outDeletes = false; marked = false }
  :: d_step { out == 0 && writes < WRITES -> writes++; sequence[guard]++;
       out = version(guard, sequence[guard]); outDeletes = true; marked = false }
  :: d_step { out != 0 && !marked -> marked = true }
  :: d_step { granted == guard && granted < TOKENS -> granted++ }
  od
}

active proctype Storage() {
end:
  do
  :: d_step { out != 0 && marked && out / 10 == guard -> last = out; present = !outDeletes; out = 0;
       changed = changed || answered }
  :: d_step { out != 0 && out / 10 != guard -> out = 0 }                            /* G4 */
  :: d_step { granted > guard -> guard = granted }
  :: d_step { !present && last / 10 < guard -> last = 0 }                           /* G5 */
  od
}

#ifdef BUG_FOREIGN_BOUND
#define ours true
#else
#define ours (bound / 10 <= stamp / 10)
#endif

inline takeBound() {
#ifdef BUG_TOKEN_BEFORE_GUARD
  bound = version(granted, sequence[granted]);
#else
  bound = version(guard, sequence[guard]);
#endif
  bounded = true
}

/* A mark knows its write's version. A hit sees only that some write is announced. */
inline lookUp() {
  if
#ifndef BUG_BOUND_COVERS_MARK
  :: out != 0 && marked -> bound = out - 1
#endif
#ifndef BUG_BOUND_COVERS_UNMARKED
  :: out != 0 && !marked -> bound = 0
#endif
  :: else
  fi;
  answered = true
}

active proctype Reader() {
end:
  do
#ifdef BUG_BOUND_AFTER_LOOKUP
  :: d_step { answered && !bounded -> takeBound() }
  :: d_step { !answered && !present -> answered = true }
#else
  :: d_step { !bounded -> takeBound() }
  :: d_step { bounded && !answered && !present -> lookUp() }
#endif
  :: d_step { !bounded && !answered && !present -> bound = stamp;                   /* C2 */
       bounded = true; answered = true }
  :: d_step { !bounded && !answered -> bound = version(TOKENS + 1, 0);   /* in an earlier cluster */
       bounded = true; answered = true }
  /* The grant's check, under its claim (B2). */
#if defined(BUG_ANY_ABSENCE)
  :: d_step { answered && bounded && out == 0 && !present && ours -> assert(!changed) }
#elif defined(BUG_GUARD_IGNORED)
  :: d_step { answered && bounded && out == 0 && !present && ours && last <= bound -> assert(!changed) }
#else
  :: d_step { answered && bounded && out == 0 && !present && ours && stamp <= bound -> assert(!changed) }
#endif
  od
}
