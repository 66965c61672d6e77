# How many serving threads

Status: current. Evidence: one sitting on an idle virtual machine of 32 cores, in three turns of 1 s. There was no TLS.

## The problem

A server had a thread for each core, up to eight. Nobody had timed that limit. One of a fleet's 100 servers gets about 114,000 requests a second, and half as many again once a third of them have died.

## Results

Five servers stood side by side on 16 cores, and took turns. A generator in C on 14 others kept 588 links, with one key in each request, and checked each value's length and ends.

| Threads | Flooded with 200 B, thousands a second | With 20 KB | µs for 20 KB at 25,000 a second | At 120,000 |
|---|---|---|---|---|
| 1 | 99; 94; 94 | 63; 68; 51 | 26; 28; 26 | Not reached |
| 2 | 207; 182; 183 | 129; 114; 95 | 33; 33; 31 | Not reached |
| 4 | 349; 315; 315 | 222; 233; 198 | 37; 38; 33 | 24; 24; 23 |
| 8 | 624; 635; 653 | 406; 406; 408 | 41; 41; 36 | 30; 31; 29 |
| 16 | 1,071; 1,086; 1,043 | 610; 642; 599 | 41; 41; 40 | 35; 34; 32 |

The p99 was about 4 ms in every row that kept up, so it is probably the generator's, and says nothing.

## The choice

Sixteen threads carry 1.5 to 1.7 times as much as eight. They cost a seventh more CPU at a fleet's load, or 0.5 of a core, and next to nothing more at a light one.
Eight would carry that load too, but TLS, writes and a failure all come on top of it, and a machine with 32 cores has the cores to spare.

So a machine with over 17 cores now serves on half of them, up to 16. Smaller ones are as before. We did not time more than 16, since the generator needs the other half of the machine.
With 16 threads a server has twice the links to storage, and caches no value of over a 64th of its memory.
