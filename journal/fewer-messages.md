# Fewer messages for a busy server

## The problem

On `permissions` a flooded server took 2.3 to 2.6 µs a query. At 200,000 queries/s the same server took 8.5, of which over half was the kernel, and its core was 85% busy.
A request leaves at the end of each turn of the client's loop, so messages expand to fill whatever time the client has. The bare prototype and Valkey do the same:
at 250,000/s all three cost 14 to 15 µs a query, client included. The published rate is taken below the flood, so it pays for those messages.

Figures are from an 8-core virtual machine on a very busy host, with 500,000 records. Variants were switched in one running cluster, in random order, and a figure is the median of eight steps of 1.5 or 2 s.
Only figures within one table compare.

## Options

| At 200,000/s, and at 330,000/s | Server, µs a query | p50, ms | p99, ms |
|---|---|---|---|
| Send at once | 8.5; 3.6 | 0.33; 0.93 | 3.9; 12 |
| Send at multiples of 0.5 ms | 6.0; 3.7 | 0.47; 0.85 | 3.8; 10 |
| Send at multiples of 1 ms | 4.3; 3.0 | 0.70; 0.93 | 1.8; 7.6 |
| Space by four times the link's mean wait beyond its fastest | 5.2; 3.2 | 0.52; 0.86 | 2.5; 8.7 |
| Space by eight times the wait in the server's queue | 4.4; 3.0 | 0.70; 1.2 | 3.7; 19 |

None of these is fit to ship. A fixed wait holds a caller who asks in a loop to 1,000 queries a second. The last two feed on themselves, since requests that leave together queue together.
With a factor of one or two they hardly ever began. Keeping one request in flight [had failed before](a-flat-read-path.md): it lengthens no turn while replies are quick.

So the server decides, by its loop's own CPU time, and says so in two spare bits of each frame's trace (`WantedSpacing`). The client obeys only where several queries then share a request,
and stops for a second if its callers turn out to be waiting for it (`ReadSpacing`). In `ReadSpacingTest`, 1 to 32 such callers keep over nine tenths of their rate.
On a link whose round trip is over a quarter of the spacing we could not tell such callers, so there it is off.

## Results

| Queries/s | Per core, without and with | Server, µs a query | p50, ms | p99, ms |
|---|---|---|---|---|
| 200,000 | 54,400; 66,900 | 8.5; 5.7 | 0.23; 0.42 | 3.1; 2.3 |
| 300,000 | 81,900; 90,300 | 5.6; 4.5 | 0.40; 0.50 | 4.0; 3.7 |
| 370,000 | 103,000; 119,000 | 4.3; 3.0 | 0.49; 0.75 | 6.5; 5.1 |

The price is the median. Single steps' p99s ranged from 1.1 to 109 ms, so the gain there is not proven. A link needs 5,000 queries a second, which `catalog`'s do not have here, nor would those of a cluster with many servers.

The table is of a build with a stricter test for waiting callers than the one that ships. [The shipped one](what-explains-the-misses.md#permissions) has 1.17 times Valkey's rate at the highest sustained load, where 005290df has 1.01. Other changes share in that gain.

We looked for a cost elsewhere, with the spacing off and on. `catalog` had 10,300 and 10,500 per core flooded, and 5,990 and 6,220 at 16,000/s.
`permissions` through 256 blocking threads had 36,100 and 35,000 flooded. All of those ranges overlap.

## Wrong guesses

- Our first two comparisons showed the p99 halved. In both, the plain variant always came first after a pause or a flood. Random order took most of that away.
- The first rule averaged each request's gap between queries, which requests with one query inflate. It kept switching itself off, and gained nothing at 200,000/s.
- Letting a server's compilers give way down to 3% of spare time, in place of 20%, changed nothing that we could see: 2.8 ms against 3.1.
