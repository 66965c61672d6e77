/*
 * As in ancestry.pml, every machine is put back to a snapshot, and disks of the abandoned time
 * return. Here the witnesses may be from either time, so the model has none: each replica is a
 * witness itself, by the reminders of rule G9 in docs/internals/protocol.md.
 *
 * A log is the set of its eras, and separately the set of its writes, which no rule may look at.
 * A replica's point is the last era in which it knows of an acknowledged entry. The cache server that
 * sent the revocation keeps such a point too, and is cut off whenever the group resumes.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TERMS 4
#define REVOCATION 1
#define has(set, term) (((set) >> (term)) & 1)

byte terms[3] = 2, last[3] = 1, point[3] = 1;
byte copyTerms[3] = 2, copyLast[3] = 1, copyPoint[3] = 1;
byte writes[3];
bool remembers[3];            /* it was told that the revocation was acknowledged */
byte drawn = 2, writersMark = 1;
bool wentBack, running, revoked;

#define answers(i) (i != absent)
#define bypasses(i, term) (last[i] >= term && !has(terms[i], term))
#define covers(i, j) (!answers(j) || last[i] >= last[j])
#define atFloor(i) (covers(i, 0) && covers(i, 1) && covers(i, 2))

#ifdef BUG_REMINDER_UNHEEDED
#define isIn(i) answers(i)
#else
#define objects(j, i) (answers(j) && bypasses(i, point[j]))
#define isIn(i) (answers(i) && !objects(0, i) && !objects(1, i) && !objects(2, i))
#endif

#ifdef BUG_LEADER_UNCONFIRMED
#define confirms(leader, i) true
#else
#define confirms(leader, i) has(terms[leader], point[i])
#endif

#ifdef BUG_WRITER_BELIEVES_ANY_LEAP
#define writerBelieves(leader) (last[leader] >= writersMark)
#else
#define writerBelieves(leader) has(terms[leader], writersMark)
#endif

inline swap(a, b) { n = a; a = b; b = n; n = 0 }

inline overwrite(i) {
  assert(!remembers[i] || writes[leader] == REVOCATION);
  terms[i] = terms[leader]; last[i] = last[leader]; writes[i] = writes[leader]
}

/* The first write after the rollback is the one that must last. */
inline commit() {
  if
  :: wentBack && !revoked ->
     writes[leader] = REVOCATION; revoked = true; writersMark = last[leader];
     remembers[leader] = true; remembers[follower] = true
  :: else
  fi;
  overwrite(follower);
  assert(!revoked || !writerBelieves(leader) || writes[leader] == REVOCATION);
  point[leader] = last[leader]; point[follower] = last[leader]
}

active proctype group() {
  byte leader, follower, absent, term, i, n;
end:
  do
  :: atomic {                 /* the group resumes without a leader */
       select(leader : 0 .. 2); select(follower : 0 .. 2); select(absent : 0 .. 3);
       select(term : 2 .. TERMS);
       if
       :: leader != follower && term > last[leader] && !has(drawn, term) && atFloor(leader) &&
            isIn(leader) && isIn(follower) && confirms(leader, follower) ->
          for (i : 0 .. 2) { assert(!answers(i) || !remembers[i] || writes[leader] == REVOCATION) };
          drawn = drawn | 1 << term; running = false;
          terms[leader] = terms[leader] | 1 << term; last[leader] = term;
          if
          :: commit()
          :: skip             /* it dies first */
          fi
       :: else
       fi;
       leader = 0; follower = 0; absent = 0; term = 0; i = 0
     }
  :: atomic {                 /* a leader reaches a replica before that has reminded it */
       select(leader : 0 .. 2); select(follower : 0 .. 2);
       if
       :: last[leader] > last[follower] && confirms(leader, follower) -> overwrite(follower)
       :: else
       fi;
       leader = 0; follower = 0
     }
  :: d_step {
       !wentBack ->
       for (i : 0 .. 2) { copyTerms[i] = terms[i]; copyLast[i] = last[i]; copyPoint[i] = point[i] };
       i = 0
     }
  :: d_step {
       !wentBack ->
       for (i : 0 .. 2) {
         swap(terms[i], copyTerms[i]); swap(last[i], copyLast[i]); swap(point[i], copyPoint[i])
       };
       wentBack = true; running = true; i = 0
     }
#ifdef BUG_STANDSTILL_UNNOTICED
  :: atomic {                 /* the snapshot had their memory, and they go on in its term */
       running && last[0] == last[1] -> follower = 1; commit(); follower = 0
     }
#endif
  :: atomic {
       wentBack -> select(i : 0 .. 2);
       terms[i] = copyTerms[i]; last[i] = copyLast[i]; point[i] = copyPoint[i];
       writes[i] = 0; remembers[i] = false; running = false; i = 0
     }
  od
}
