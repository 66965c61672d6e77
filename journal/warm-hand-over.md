# Copying a range while it moves

## The problem

An early model said that ranges which arrive cold cost 6.5% misses with 1,000 ranges at 500 moves a
minute. A move must also finish within 20 ms, and a range of the benchmark holds 4 to 16 MB, which
cannot be copied in that time beside the traffic.

The copy still works as below. Storage now confirms hints only after an unclean release: see
[hand-over-by-changes.md](hand-over-by-changes.md).

## The design

A copied entry is only a hint until storage confirms its version, so it does not matter when it is
copied. The move therefore does not wait for the copy. The last owner keeps its entries for ten
seconds, and the copy takes the most used first.

Each confirmation is an ordinary fill that asks for a version. We first sketched a shortcut, "confirm
the hint if it is still there", since a write removes it. It fails when a late page puts the old
value back after the write, and a check that was sent before the write then confirms it.

## Measurements

`catalog` with 50,000 objects, 256 ranges and 4,000 queries/s. The machine was shared and its load
varied fivefold between rows, so only the shares can be compared.

| | Hit rate at the servers | Storage reads per read |
|---|---|---|
| No moves | 100.0% | 0.00001 |
| Cold moves | 92.6% | 0.037 |
| Copy paced by storage's checks | 97.6% | 0.0105 |
| Copy at its own pace (today) | 99.9% | 0.00045 |

The third row was our first version, up to commit `613daaa`. It fetched a page only when storage had
checked the one before last, which seemed a natural brake. But a page holds six values of 20 KB, so a
range cost dozens of quorum reads in a row, and with slow storage the copies queued behind each other
while their ranges were served cold. In one run, with the machine's load average above 200, half the
reads missed and queries failed; we did not separate the brake's part in that from the machine's. Now
keys gather while two checks are out.

That version also held each move back for 2 ms to give the copy a head start. The release and the
install give it that much anyway.

With 1,024 ranges, copying and checking took 3.5% of the servers' loop time at 5,000 queries/s.

## Not done

With three servers, a range often returns to a server that still has its old entries, and keeping
those would save much of the copying. With 600 servers it never happens, so we free them.
