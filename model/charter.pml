/*
 * What only the controllers know outlives them: rule I12 of docs/internals/protocol.md.
 *
 * The log has one fact, which only rises, and storage has a copy in each of two groups. A leader
 * reads a copy and then writes it, and that write may land at any later time, also after another
 * leader has taken over. Guards may rise meanwhile. A change is confirmed once both copies have it.
 * In the end the controllers are lost, perhaps with one group, or are put back to an earlier copy.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

byte fact, confirmed;
byte token = 1;               /* the last one issued */
byte stake;                   /* the highest that storage has as a stake */
byte leader;
byte guard[2] = 1;
byte stored[2], version[2];   /* a version is 8 times its token, plus a sequence number */

proctype Keeper(byte self; byte g) {
  byte wanted, next;
end:
  do
  :: atomic { leader == self && stored[g] < fact ->
       wanted = fact;
#ifdef BUG_VERSION_IGNORES_THE_READ
       next = 8 * guard[g] + 7 - wanted
#else
       next = (version[g] / 8 == guard[g] -> version[g] + 1 : 8 * guard[g] + 1)
#endif
     };
     atomic {
       if
       :: next / 8 == guard[g] && next > version[g] -> stored[g] = wanted; version[g] = next
       :: else
       fi;
       wanted = 0; next = 0 }
  od
}

#ifdef BUG_ONE_COPY_WILL_DO
#define kept (stored[0] == fact || stored[1] == fact)
#else
#define kept (stored[0] == fact && stored[1] == fact)
#endif

active proctype Controllers() {
  byte oldFact, oldToken = 1;  /* a copy of their disks */
  atomic { run Keeper(0, 0); run Keeper(0, 1); run Keeper(1, 0); run Keeper(1, 1) };
end:
  do
  :: atomic { fact < 2 -> fact++;
#ifndef BUG_CHANGE_TAKES_NO_TOKEN
       token++
#endif
     }
  :: atomic { stake < token -> stake = token }
  :: atomic { kept && stake == token && confirmed < fact -> confirmed = fact }
  :: atomic { leader == 0 -> leader = 1; token++ }
  :: atomic { guard[0] < token -> guard[0] = token }
  :: atomic { oldFact = fact; oldToken = token }
  :: atomic { /* Either group may be lost with them. */
       assert(stored[0] >= confirmed && stored[1] >= confirmed) }
  :: atomic { /* A copy that does not halt goes on with its own fact. */
       assert(stake > oldToken || oldFact >= confirmed) }
  od
}
