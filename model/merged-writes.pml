/*
 * Queued writes of one key that go to storage as one: rule C5 of docs/internals/protocol.md.
 *
 * A constraint may forbid any of four writes, and the disk may be full, when it takes only deletes.
 * Each write must get the outcome that it would have had alone.
 *
 * Each BUG_ name breaks one rule, and `check` requires that an assertion then fails.
 */

#define WRITES 4

bool diskFull, deletes[WRITES], forbidden[WRITES], answered[WRITES];
byte largest[WRITES] = WRITES;  /* how many writes its commit may stand for */

#define lawful(w) (!forbidden[w] && (deletes[w] || !diskFull))
#define last member[size - 1]

active proctype Owner() {
  byte w, i, size, most, member[WRITES], left = WRITES;
  bool hasPut, rejected, noRoom;
  if :: diskFull = true :: skip fi;
  for (w : 0 .. WRITES - 1) {
    if :: deletes[w] = true :: skip fi;
    if :: forbidden[w] = true :: skip fi
  }
  do
  :: left == 0 -> break
  :: else ->
     size = 0; most = WRITES; hasPut = false; rejected = false;
     for (w : 0 .. WRITES - 1) {
       if
       :: !answered[w] && size < most && size < largest[w] ->
          member[size] = w; size++; hasPut = hasPut || !deletes[w];
          most = (largest[w] < most -> largest[w] : most)
       :: answered[w] || size > 0                    /* It has yet to come, or does not fit. */
       fi
     }
#ifndef BUG_DELETE_HIDES_A_PUT
     do :: hasPut && deletes[last] -> size-- :: else -> break od;
#endif
#ifdef BUG_ONLY_THE_LAST_IS_TRIED
     rejected = forbidden[last];
#else
     for (i : 0 .. size - 1) { rejected = rejected || forbidden[member[i]] }
#endif
     noRoom = diskFull && !deletes[last];
     for (i : 0 .. size - 1) {
       w = member[i];
       if
#ifndef BUG_ALL_SHARE_A_REFUSAL
       :: size > 1 && (rejected || noRoom && deletes[w]) -> largest[w] = size / 2
#endif
       :: else -> assert(lawful(w) == (!rejected && !noRoom)); answered[w] = true; left--
       fi
     }
  od
}
