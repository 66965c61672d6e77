# Which copies a client keeps

## The problem

Early measurements showed that sending 20 KB costs every server about the same, 80 to 90% of it in the kernel.
So the share of bytes that we do not send decides how far we can beat Valkey. A client has room for 0.5% of the
data, and under Zipf 0.99 even a perfect choice saves only 56% of the work. The best possible gain is then
1 / (1 - 0.56) = 2.3 times. At LRU's 44% it is 1.8 times, and the goal of two is out of reach whatever else we do.

## How we compared

One thread replayed 3 million reads through each policy and scored the last 2 million. The score is the share of
work saved, where a read costs its value's bytes plus 2,048. That constant comes from the early measurements, in
which a small pipelined read cost about an eighth of a 20 KB one. Every policy paid 232 bytes for each entry.

- *Catalog*: 200,000 log-normal values with a mean of 20 KB, Zipf 0.99, a tenth of the reads not found.
- *Permissions*: 2 million values of 200 B, Zipf 1.2, half not found.
- *Drift*: one of the 1,000 hottest keys trades ranks with a random key, once in 1,000 reads, or once in 100 ("fast").
- *Ideal*: knows every key's probability.

| Policy | Catalog | with drift | with fast drift | Permissions | with drift |
|---|---|---|---|---|---|
| Ideal | 56.1 | | | 86.3 | |
| LRU | 43.8 | 42.2 | 44.0 | 81.3 | 81.3 |
| Caffeine 3.3.1, by weight | 52.9 | 51.2 | **50.5** | 84.2 | **84.5** |
| Ours, first version (e1e527d) | **55.6** | 51.3 | 43.6 | 82.7 | 82.5 |
| The same, with counts capped at 16 | 53.0 | 51.4 | 47.3 | 82.7 | |
| Ours, with both cures below (5d679c1) | 55.2 | **53.0** | 49.6 | **85.1** | 84.4 |

## What we learnt

**Our first guess was that a long memory is all that it takes.** It is, while nothing moves: the first version came
within half a point of the ideal. Under fast drift it fell below LRU, because keys that had been hot kept their
room for many half-lives.

**Capping the counts was the wrong cure.** Small entries, such as not-found, are worth up to nine times more for each
byte. With a cap they pushed out large hot values, which cost 2.6 points with no drift at all. What worked was to
doubt a count: if two reads should have come since the last one and did not, the count is marked down to match.
Together with a half-life of 8 misses for each copy instead of 32, that gave up 0.4 points and gained 6 under fast drift.

**A fixed share of memory for the sketch starved small values.** With 1/64 of the room, permissions scored 82.7; with 1/16,
84.7; with 1/8, 85.3. Large values need almost none. So the sketch now doubles with the number of copies, up to an eighth.

**Admissions have a cost of their own:** a copy to the heap, and a lease. Asking a key to be 1.5 times as good as its victim cut
them from 43 to 30 in 1,000 reads and lost nothing without drift, but lost 1.7 points under fast drift. We ask for 1.25.

## Why not Caffeine

It is as good or better under heavy drift, and two points worse on the catalog, which is 5% more bytes on the wire.
It also took two to three times as long for each read in this replay. Its
admission draws on a thread-local random source, so a simulation could not be replayed from its seed. And it
would be one more dependency for every application.
