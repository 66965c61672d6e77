# Reads that overlap writes

## The problem

A read of a marked key [waited for the commit](waiting-for-a-commit.md), so its tail was that of three disks. Its answer then had no age, and
`contended` needed a second round for [a quarter of its queries](snapshots-by-ages.md).

## Options

| Option | Verdict |
|---|---|
| Ask storage which version is committed, and take that or the commit, whichever is first | **Built** (C5, `Mark`) |
| Serve the old value, and have storage hide the new one from others until the owner has heard | No read would wait. But a hit would differ from storage's latest commit, and PostgreSQL hides nothing. |
| Let the leader answer alone for 10 ms after a quorum, and its successor wait that long | Its ceiling is measured below. A deposed leader would answer "old" after a follower had applied the write. No client could tell, but it is not storage's latest commit, and the simulation's oracle would have had to forgive it. [A form without that flaw](a-lease-for-storage-leaders.md) has been built since. |
| Ask the leader and a follower side by side | Not built. It saves a round trip, but every cache server would have to check voters' identities (G9). |

Readers share only a question that left after they came, and a key has two out at most. Once storage has shown the new version, later readers need not ask, since no other write can
be sent while the mark lasts. That sight makes no entry. It may be ahead of the acknowledgement (G11), but so is a backup's read, and the server is a witness of both. On PostgreSQL the question is a read like any other (H5).

The old value keeps the age that it had, which is what spares the second round. Only a reader who is given a version in its first moments needs one.

A key was already marked after its recalls and its claim. What remained before the log was storage's own gap between entries, which is gone.

## The question's way

It passed ten threads in storage, and passes seven. JRaft's service for reads cost a wake-up, and waited for entries that were committed but not applied, which no reader can have seen.
A few versions are now looked up on the group's loop, if RocksDB has them in memory, so they do not queue behind reads that wait for the disk.

## Figures

An 8-core virtual machine on a busy host, where six storage and controller processes share four cores.

`hot-key` at 12,000 queries/s with a disk that syncs quickly. The variants took turns every 4 s in one run, before [threads had priorities](whose-turn-on-a-core.md). The median second, in ms:

| | p50 | p90 | p99 |
|---|---|---|---|
| Wait for the commit | 0.98 | 3.0 | 6.2 |
| Ask, with one question out | 0.71 | 2.3 | 4.7 |
| Ask, with two (shipped, for longer round trips) | 0.72 | 2.4 | 6.4 |
| Ask, and the leader skips its quorum (unsafe: the ceiling for a lease) | 0.44 | 1.4 | 3.9 |

So beside a quick disk the gain is in the median, and the p99 is within the noise. On `contended` at 7,000/s no variant differed from another, and waiting did as well as asking (3.6 ms against 4.9).
The gain is that a slow disk no longer shows. With every `fsync` made 20 ms longer, writes took 52 ms at the median. That key's read p99 was 5.7 and 5.3 ms in two runs, and 33 ms in one run of the code before, with a shorter warm-up.

The aim of 2 ms is missed here. To see what the rule itself costs, we added it alone to the bare prototype of the read path: a write marks its key until a stand-in for storage acknowledges it, and a reply with a marked key
waits for one byte to pass a leader and a follower, each one thread that does nothing else. Query p99 in ms, from seven turns of 3 s:

| | Median | Range |
|---|---|---|
| memcached | 0.72 | 0.59 to 1.5 |
| The prototype | 0.69 | 0.54 to 1.5 |
| With the rule, and commits of 2 ms | 1.4 | 0.96 to 1.7 |
| With the rule, and commits of 20 ms | 1.9 | 1.0 to 4.2 |
| Rangefence, half a minute after its start, before threads had priorities | 9.1 | 5.6 to 16 |

The rule alone uses up most of the 2 ms on this machine. The rest of our figure is the seven wake-ups on crowded cores, and the applies, appends and timers that those threads also run.

## What we got wrong

- We copied the old value of every key that had ever been read. That was 12 MB/s of garbage on `catalog`, for 2 overlaps in 1,000 queries. A large value is now kept only if an earlier write of the key met a reader.
- We expected the quorum to be the bottleneck on `contended`. Removing it changed nothing that we could measure.

## Left

A listing whose page has a marked key still waits for the commit, for 25 ms at most. Sending it to storage at once would take a much-written prefix out of memory.
