/*
 * A cache server is away while the database and the controllers go back: rule H10 of
 * docs/internals/postgres-history.md. Life and admission are one number here, and none is drawn twice.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define TOKENS 4
#define FORKED (TOKENS + 1)     /* an admission that no database has had */
#define bitOf(n) (1 << (n))

byte admission[2], count[2], contents[2];  /* the former database, and the copy */
byte account[2 * (TOKENS + 1)];            /* one more than the count with which an admission ended */
#define accountOf(h, a) account[(h) * (TOKENS + 1) + (a)]
byte drawn = 1, writes, token;
byte seenAdmission, seenCount, seen;       /* the server's */
byte markAdmission, markCount;

inline write(h) { contents[h] = contents[h] | bitOf(writes); writes++; count[h]++ }

inline admit(h) {
  select (token : 1 .. TOKENS);
  if :: token > admission[h] && (drawn & bitOf(token)) == 0 :: else -> goto done fi;
  drawn = drawn | bitOf(token);
  accountOf(h, admission[h]) = count[h] + 1;
  admission[h] = token
}

#ifdef BUG_COUNTS_WILL_DO
#define accounted (count[1] >= seenCount)
#else
#define accounted (accountOf(1, seenAdmission) > seenCount)
#endif

active proctype Cluster() {
  do
  :: writes < 2 -> write(0)
  :: admit(0)
  :: seenAdmission = admission[0]; seenCount = count[0]; seen = contents[0]
  :: admission[1] = admission[0]; count[1] = count[0]; contents[1] = contents[0];
     for (token : 0 .. TOKENS) { accountOf(1, token) = accountOf(0, token) }
  :: break
  od;
#ifdef BUG_FENCE_BEFORE_ADMISSION
  write(1);                     /* A recovery's fence is a commit like a write. */
#endif
  admit(1);
  do
  :: writes < 4 -> write(1)
  :: admit(1)
  :: break
  od;
  assert(accounted == ((contents[1] & seen) == seen) || accountOf(1, seenAdmission) == 0 && !accounted);
  if
  :: !accounted ->
       markCount = (seenCount > count[1] -> seenCount : count[1]);
#ifdef BUG_WITNESS_REPLACES_MARK
       markAdmission = (seenAdmission > admission[1] -> seenAdmission : admission[1]);
#else
       markAdmission = FORKED;
#endif
       /* The former database is brought back. */
       assert(admission[0] != markAdmission || count[0] < markCount || (contents[0] & contents[1]) == contents[1])
  :: else
  fi;
done:
  skip
}
