/*
 * Every machine is put back to a snapshot, with no new id, and disks of the abandoned time then
 * return: the ancestry in rule G9 of docs/internals/protocol.md. admission.pml has the rest of that rule.
 *
 * A log is the set of its terms, and a resumption leaps to any higher term that was never drawn. No
 * clock takes part. Each replica judges only its own log, and gets in or stays out by itself.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails. With
 * BUG_WITNESSES_RETURN_TOO it is the assumption in docs/promises.md that is broken.
 */

#define TERMS 5
#define has(set, term) (((set) >> (term)) & 1)

byte terms[3] = 2, last[3] = 1;
byte copyTerms[3] = 2, copyLast[3] = 1; /* the snapshot, and after the rollback the abandoned disks */
byte acknowledged = 1, copyAcknowledged = 1;
byte drawn = 2;
byte owed = 2;                /* terms with writes that must last */
bool wentBack;

#define bypasses(i, term) (last[i] >= term && !has(terms[i], term))
#define answers(i) (i != absent)

#ifdef BUG_REACHING_IS_ENOUGH
#define isIn(i) answers(i)
#else
#define isIn(i) (answers(i) && !bypasses(i, acknowledged))
#endif

#ifdef BUG_DIVERGENCE_UNNOTICED
#define isInUnasked(i) true
#else
#define isInUnasked(i) (!bypasses(i, last[0]) && !bypasses(i, last[1]) && !bypasses(i, last[2]))
#endif

/* The floor is the longest log that answers, even one that stays out. */
#define covers(i, j) (!answers(j) || last[i] >= last[j])
#define atFloor(i) (covers(i, 0) && covers(i, 1) && covers(i, 2))
#define someDiskRemembers has(terms[0] | terms[1] | terms[2], acknowledged)

inline swap(a, b) { n = a; a = b; b = n; n = 0 }

active proctype group() {
  byte leader, follower, absent, term, i, n;
end:
  do
  :: atomic {
       select(leader : 0 .. 2); select(follower : 0 .. 2); select(absent : 0 .. 3);
       select(term : 2 .. TERMS);
       if
       :: leader != follower && term > last[leader] && !has(drawn, term) && atFloor(leader) &&
            (last[leader] >= acknowledged && isIn(leader) && isIn(follower) ||
             /* With every voter there, silent witnesses are not awaited. */
             absent == 3 && someDiskRemembers && isInUnasked(leader) && isInUnasked(follower)) ->
          assert((terms[leader] & owed) == owed);
          drawn = drawn | 1 << term;
          terms[leader] = terms[leader] | 1 << term; last[leader] = term;
          if
          :: terms[follower] = terms[leader]; last[follower] = term;
             acknowledged = term; owed = owed | 1 << term
          :: skip             /* it dies first */
          fi
       :: else
       fi;
       leader = 0; follower = 0; absent = 0; term = 0
     }
  :: d_step {
       !wentBack ->
       for (i : 0 .. 2) { copyTerms[i] = terms[i]; copyLast[i] = last[i] };
       copyAcknowledged = acknowledged; i = 0
     }
  :: d_step {
       !wentBack ->
       for (i : 0 .. 2) { swap(terms[i], copyTerms[i]); swap(last[i], copyLast[i]) };
       swap(acknowledged, copyAcknowledged);
       wentBack = true; owed = 0; i = 0
     }
  :: atomic {
       wentBack -> select(i : 0 .. 2); terms[i] = copyTerms[i]; last[i] = copyLast[i]; i = 0
     }
#ifdef BUG_WITNESSES_RETURN_TOO
  :: atomic { wentBack -> acknowledged = copyAcknowledged }
#endif
  od
}
