# 2,000 moves to one server stalled it

## How it showed

A model that tested PostgreSQL moved 2,000 ranges to one server at once. Repeated here on a busy machine, 583 of 1,000 writes failed, and a read took 4.5 s.

## Cause

At each arrival the server looked at every key set that awaited its last owner, and for each of those at every arrival.

## Fix

Arrivals and write logs are kept by slice, and an arrival settles only its own sets ([bulk-work-beside-hits.md](../bulk-work-beside-hits.md)). Limiting the moves in flight would have hidden the cost, and a takeover has as many.

## Tests

`BySliceTest` covers the table. The simulation's clock does not count work, so `ManyMovesTest` counts bytes allocated: an arrival among 2,000 must cost less than twice one among 100.
With the old look at every waiting set put back, it costs 378 KB and the test fails. A search that allocates nothing would escape it.
