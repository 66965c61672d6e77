# `checkUnchanged` and `RF.WATCH` missed the swap of two chosen keys

Found independently by three models, which tested the client, the gateway and ownership.

A listed key was deleted and another created, and the batch committed in 8 of 16 rounds. A listing stood for its keys by a sum of unseeded XXH3 hashes. That is not meant to resist chosen input,
and the two names were made to cancel out the change of version. Whoever can name a table can choose such keys.

| Option | Verdict |
|---|---|
| Send the keys | 65,536 keys of 4 KiB do not fit in a frame |
| SipHash with a seed for each listing | Sound while the seed is secret, but a cursor would have to carry it, and owners also compare pages that no client asked to check |
| A sum of SHA-256 hashes | Keeps the order free, but sums fall to the generalised birthday attack with a few thousand chosen keys |
| SHA-256 cut to the old 64 bits | Keeps the format, but a pair takes only 2^32 hashes, and an older client's checks would conflict for ever with no reason given |
| **A SHA-256 chain, in the listing's order** | Chosen |

The same hash told a backup whether a page had stayed as it was, for snapshots. That comparison now uses the whole digest too.

The cost is one SHA-256 of each listed key, at the client and at the owner, and 32 more bytes for each check.

Our first version put the digest in the sum's place. A model that tested it found that an older server then ended the link, with every write on it unknown, and that an older client's checks were all refused.
The digest now travels in an optional field beside the sum. So both ends need the new release to be safe from chosen keys, and any other pair works as it did.

Test: `FingerprintTest`, with the finders' two keys.
