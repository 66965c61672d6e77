# Keys with one hash make the index linear

Found by a model that tested the limits. It chose keys under one tag that share a hash, and writes were held for 3 s: each search of the index compared all of them.

A hash with a secret would cure it, but recalls and hand-overs name keys by this one, so it is the same in every process. Instead the index takes only eight keys of one hash in a slice.
The others are read from storage each time. Nine do not meet by chance.

Keys with different hashes that were chosen to lie side by side still make a long run. Searching that compares no keys, and each new size of the table scatters it.

Test: `EntriesTest.onlyAFewKeysWithOneHashAreCached`. We did not repeat the 3 s on real processes.
