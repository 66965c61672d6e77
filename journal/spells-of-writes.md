# Spells of writes

## Bursts are gone

S7 held contended writes until the wall clock reached a multiple of 128 ms. It [gained 16 to 24% of a flooded rate](reads-that-follow-writes.md#bursts), but at a fixed load
query p99 stayed at 77 ms, and write p99 rose from 104 to 155. It began only at 1,000 pauses a second for each loop. No promise rested on it.
The audit's run for it stays, as `--contended`, with the same load, faults and checks. It now requires further rounds where it required bunched commits.
