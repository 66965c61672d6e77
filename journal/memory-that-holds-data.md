# Memory that holds data

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: fill counted at each size, before and after, and a run of a linked and a stand-alone server.

## The problem

A segment of 1 MiB was closed as soon as the next entry did not fit. A value of 530 KB so took a whole one. And a linked server kept half as many small keys as another,
with its gauge at 52%, because it gave its index a sixth of the limit however large the heap was.

## Segments

| Option | Judgement |
|---|---|
| Size classes | Each class needs its own open segments and eviction queue, on each loop |
| A block of its own for every entry over 64 KiB | A system call and fresh pages for each, also in workloads that waste nothing today, and 16 times as many segment ids |
| Give the unused tail's pages back | Breaks up the huge pages that the hit path relies on |
| Let an entry continue in the next segment | Every reader would have to handle a value in two pieces |
| **An elastic segment, only for entries that would leave over a 16th of the open one empty** | Built |

An elastic segment reserves twice the usual address space, ends with its last entry, and counts for what was written. Its entries still start in the first MiB, so the index is as it was.
The ordinary segment stays open for smaller entries. An elastic one is fresh memory each time, without huge pages, as a value over 1 MiB always was.

Values as a share of the limit, after writing twice a cache of 1 GiB with eight loops:

| Value | 1 KiB | 20 KB | 70 KB | 140 KB | 270 KB | 360 KB | 530 KB | 200 to 900 KB | 1.1 MB | 16 MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, % | 89 | 95 | 90 | 90 | 74 | 66 | 48 | 67 | 96 | 95 |
| After, % | 89 | 95 | 96 | 96 | 96 | 96 | 96 | 96 | 96 | 95 |

Each loop keeps four segments spare and up to four open, so small caches now cut a loop's share into at least 128 segments, not 64.
Overwrites leave holes of up to a quarter of a segment before it is compacted, which these figures leave out.

## Linked servers

They now size their tables by the heap, as any server does. With 64 MiB and a heap of 512, both kinds kept all of 600,000 small keys. The price is that an application with tiny entries needs more heap.
An index off the heap would avoid that. We did not build it: it needs an allocator with huge pages of its own, or each hit would wait longer for memory.
