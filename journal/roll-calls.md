# Roll calls order a killed client's last write

Evidence: `model/roll-call.pml` with nine planted bugs, `KilledWritersTest` with three, `WriteStoriesTest`, and an independent test on real processes. The rule is C14.

## The problem

A client sends a grant and is killed while the network holds the message. Somebody revokes, and is told "committed". The grant then arrives, inside its deadline, and undoes the revocation.
[Deadlines](deadlines-order-writes.md) order a write only once its caller has heard "unknown", which a dead caller never does. With 0.4.1's code, the independent test undid 109 of 250 revocations in this way.

[We had called it unfixable](bugs/a-closed-clients-write-lands-later.md), since the owner cannot tell a dead client from a slow one. It need not. It only has to know that the client was alive after the revocation began, and an echo of the owner's own clock proves that.

## The options

| Option | Verdict |
|---|---|
| The write carries the owner's last reading, and is refused if another link's write of the key has arrived since | Our first plan, and safe. Not built, since it starves: a retry succeeds only if the key is quiet for a whole round trip. At 400 writes a second, with 20 ms, that is one try in 3,000 (computed, not run) |
| Count the late write as committed just before the revocation, and store nothing | Wrong. The reading is only a lower bound, so a live client's write that began after the revocation would be lost |
| A round trip before every commit | Exact and needs no table, but every write pays |
| **Ask for the proof only when it is missing, and keep the write's claim meanwhile** | Kept |

Any exact rule must refuse the doubtful write or delay its successors for a round trip. So a rule that never delays starves distant clients, and one that always waits lets a dead client stop the key. We wait for 500 ms, as for a dead reader's lease.

## What each detail is for

- **The proof belongs to the link,** not to a write. One roll call serves a whole pipeline, and a client is no rival of its own, so one that rewrites its key pays nothing.
- **The table has 16,384 places for each shard,** in 384 KiB. A collision costs a round trip, and the roll call refreshes the client's reading, which makes the next one less likely.
- **What a write must prove is fixed when it gets its claim.** Otherwise a busy key in the same place could keep a large batch out for ever.
- **A new tenure counts as a write of every key,** since it has no table of its predecessor's. Only the model has a planted bug for this: in our story of a move, C8 had already refused the write.
- **Conflicts count.** A delete "if present" that finds nothing tells its caller that there is no grant.
- **Nothing switches at `finish-upgrade`.** The reading is an optional field, and only a client that sends it gets roll calls. With 0.4.1 as client, relay or owner, writes work and have the old bug.

## What it costs

Three runs of each, in turns, on an idle machine with 32 cores: three storage nodes, three cache servers and 32 clients on loopback, with plain puts of 100 bytes. No write failed. The runs predate the fixes for long queues and for pauses below.

| | Before | With roll calls |
|---|---|---|
| One key, 400 a second: p99 in ms | 7.8, 4.8, 8.9 | 4.1, 5.8, 6.0 |
| One key, one write open for each client: writes a second | 7,911, 10,424, 5,494 | 11,336, 8,795, 7,656 |
| A million keys, 2,000 a second: p50 in ms | 2.3, 1.9, 2.7 | 1.9, 2.3, 2.5 |
| A million keys, 32 open for each client: thousands a second | 109, 110, 93 | 114, 103, 79 |

The last row's median fell by 5%, which is inside the runs' spread. Loopback hides the round trip: with all clients of one key 20 ms away, the independent test saw the median go from 27 to 54 ms.

## What the independent test found

| Finding | Outcome |
|---|---|
| 3 of 251 revocations were still undone, all by a grant on an absence's version. We had exempted every version, but a conflict ends none | Only a value's version is exempt. The same script then saw none of 236 undone |
| One writer 600 ms away raised the median of 400 near writes a second from 4 to 284 ms | Its idea: only the last write of a commit is ever read, so a proven write carries unproven ones (`Lineup`) |
| 6,000 queued writes of a dead client held the loop for 0.6 s, as each looked at all behind it | They are refused in one go. The worst hit fell from 550–630 ms to 28–152 |
| A distant put still delays near deletes and conditional writes, which cannot carry it: from 6 ms to 52 at 150 ms away, and to 209 at 600 ms. Beyond 500 ms it is refused while they go on, and 1 of 7 never committed | Open, with a test that is expected to fail. More patience would only move the cost to the revocations |

## Roll calls spoiled readers' pauses

`FanOutTest` failed: 300 clients read keys that change 400 times a second, and the queue after a stall of 50 ms no longer drained. Since [that story depends on its seed](bugs/two-tests-passed-by-their-seed.md), we counted the seeds in which the queue lasts for over a second. Each step includes those above it.

| | The queue lasts in |
|---|---|
| No roll calls | 2 of 64 |
| The roll call is awaited last, just before storage | 8 of 24 |
| It is awaited before the recalls | 2 of 24 |
| A write that has waited meets the pauses again | 3 of 32 |
| A write that a pause holds gets its roll call meanwhile, and counts from when it came off its link | 2 of 64 |

Our first guess was the two further messages for each write, but they are still sent. A roll call takes as long as a reader's round, so writes that a pause had let go landed in the very round that the next pause was to protect.

## What we hoped to delete

The ping before a write on a slow link is gone, and with it the refusals at round trips of over 1.35 s. But `AbandonedWrites` and the deadline stay. They order the writes of a client that lives on after giving one up, and such a client answers roll calls.
So this fix adds code, about 500 lines, where we had expected it to remove some.
