/*
 * A grant that rests on a read of an absent key: rule C12 of docs/protocol.md. One key is put and
 * deleted while its range changes tokens and storage drops tombstones. The grant may pass its check
 * only if no life of the key and no delete began after the read. Leases are in read-leases.pml.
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
byte out;                      /* the version of the write that has marked the key, or 0 */
bool outDeletes;
byte writes;

/* ---- The read ---- */
byte bound;
bool bounded, answered;
bool beganAfter;               /* the write that is out began after the answer */
bool changed;                  /* since the answer, the key has had a value or a new delete */

active proctype Owners() {
end:
  do
  :: d_step { out == 0 && writes < WRITES -> writes++; sequence[guard]++;
       out = version(guard, sequence[guard]); outDeletes = false; beganAfter = answered }
  :: d_step { out == 0 && writes < WRITES -> writes++; sequence[guard]++;
       out = version(guard, sequence[guard]); outDeletes = true; beganAfter = answered }
  :: d_step { granted == guard && granted < TOKENS -> granted++ }
  od
}

active proctype Storage() {
end:
  do
  :: d_step { out != 0 && out / 10 == guard -> last = out; present = !outDeletes; out = 0;
       changed = changed || (answered && (present || beganAfter)) }
  :: d_step { out != 0 && out / 10 != guard -> out = 0 }                            /* G4 */
  :: d_step { granted > guard -> guard = granted }
  :: d_step { !present && last / 10 < guard -> last = 0 }                           /* G5 */
  od
}

inline takeBound() {
#ifdef BUG_TOKEN_BEFORE_GUARD
  bound = version(granted, sequence[granted]);
#else
  bound = version(guard, sequence[guard]);
#endif
  bounded = true
}

active proctype Reader() {
end:
  do
#ifdef BUG_BOUND_AFTER_LOOKUP
  :: d_step { answered && !bounded -> takeBound() }
  :: d_step { !answered && !present -> answered = true }
#else
  :: d_step { !bounded -> takeBound() }
  :: d_step { bounded && !answered && !present -> answered = true }
#endif
  :: d_step { !bounded && !answered && !present -> bound = stamp;                   /* C2 */
       bounded = true; answered = true }
  /* The grant's check, under its claim (B2). */
#if defined(BUG_ANY_ABSENCE)
  :: d_step { answered && bounded && out == 0 && !present -> assert(!changed) }
#elif defined(BUG_GUARD_IGNORED)
  :: d_step { answered && bounded && out == 0 && !present && last <= bound -> assert(!changed) }
#else
  :: d_step { answered && bounded && out == 0 && !present && stamp <= bound -> assert(!changed) }
#endif
  od
}
