/*
 * A former database beside the copy that was restored in its place: rule H3 of docs/internals/postgres-history.md.
 *
 * Host 0 is in use first. Its dump is restored on host 1, and the controllers go on from there with
 * tokens that may be below host 0's. No token is drawn twice, which stands for the random skip.
 * A leader may die before it has recorded an admission. Life and admission are one number here.
 * With OLD_DATABASE, host 0 keeps no record of its admissions until the restore, as up to release
 * 0.3.1. A crash can then have it refused.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TOKENS 6
#define bitOf(token) (1 << (token))

byte admission[2], had[2], count[2];
byte contents[2];             /* a bit for each write */
byte drawn, lastToken, markAdmission, markCount;
byte writes, acknowledged;
byte inUse;
bool dumped, restored;

#ifdef BUG_HIGHER_ADMISSION_WILL_DO
#define hasAdmission(h) (admission[h] >= markAdmission)
#elif defined(BUG_ONLY_LATEST_ADMISSION_WILL_DO)
#define hasAdmission(h) (admission[h] == markAdmission)
#elif defined(BUG_NO_RECORD_WILL_DO)
#define hasAdmission(h) (admission[h] == markAdmission || (had[h] & bitOf(markAdmission)) != 0 || \
                         (admission[h] > markAdmission && had[h] == 0))
#else
#define hasAdmission(h) (admission[h] == markAdmission || (had[h] & bitOf(markAdmission)) != 0)
#endif
#define fit(h) (hasAdmission(h) && count[h] >= markCount)

inline admit(h) {
  assert((contents[h] & acknowledged) == acknowledged);
  do
  :: lastToken < TOKENS -> lastToken++
  :: lastToken > admission[h] && (drawn & bitOf(lastToken)) == 0 -> break
  :: lastToken == TOKENS -> goto done
  od;
  drawn = drawn | bitOf(lastToken);
#ifdef OLD_DATABASE
  had[h] = (restored -> (had[h] | bitOf(admission[h])) : 0);
#else
  had[h] = had[h] | bitOf(admission[h]);
#endif
  admission[h] = lastToken;
  if :: markAdmission = lastToken; markCount = count[h]; inUse = h :: skip fi
}

active proctype Cluster() {
  do
  :: d_step { writes < 3 ->
       contents[inUse] = contents[inUse] | bitOf(writes); acknowledged = acknowledged | bitOf(writes);
       writes++; count[inUse]++; markCount = count[inUse] }
  :: d_step { !restored -> dumped = true;
       admission[1] = admission[0]; had[1] = had[0]; count[1] = count[0]; contents[1] = contents[0] }
  :: atomic { dumped && !restored -> /* The operator gives up what the dump lacks. */
       restored = true; acknowledged = contents[1]; lastToken = admission[1];
       do
       :: markAdmission = admission[1]; markCount = count[1]; admit(1);
          if :: inUse == 1 -> break :: else fi
       od }
  :: atomic { fit(0) -> admit(0) }
  :: atomic { restored && fit(1) -> admit(1) }
#ifndef OLD_DATABASE
  :: assert(fit(inUse))       /* A crash alone never has the database refused. */
#endif
  od;
done:
  skip
}
