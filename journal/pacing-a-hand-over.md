# The pace of a hand-over

## The problem

A range of `catalog` has 2 MB, which went in 24 pages back to back. By our estimate that raised both loops' load from a half to four fifths for 12 ms, eight times a second.
In those 12 ms the p90 of queries was 1.2 to 1.8 ms, against 0.43 outside them.

When two of six servers joined a loaded cluster, the opposite went wrong. Ranges moved as soon as their copies had *begun*, eight at once, so the newcomers
missed, storage's reads rose fivefold, and over half a second's worth of queries failed.

## What we chose

| Move | Pace |
|---|---|
| An operator's, which should take milliseconds | It does not wait. A lone copy pauses for 1 ms after each of its first 48 pages, so a large range still comes at full speed |
| Evening out shares | It waits for its copy, for 2 s at most. Two copies run ahead of their moves, and up to eight once their ranges have arrived |
| The sharder's other moves, and a drain | The same for 200 ms |

With the pause, p90 from 2 to 12 ms after a move's start was 0.51 to 0.65 ms, against 0.30 outside, in one run with a pause of 2 ms. Loops had also been given [their own cores](a-core-for-each-loop.md) by then.
Its price is misses: 0.08% of queries waited for one, against 0.01%. We halved the pause for that.

## A server that stops

A server of the target's size holds 41 GB, and one loop sent 0.75 GB/s. The process ended after 30 s, so by arithmetic nearly half would arrive cold.
Reading the code showed an earlier limit: all ranges move within seconds, their copies queue at the heirs, and a range that nobody had fetched from for 10 s was purged.

Now a stopping server purges nothing, each heir's pages are sent on the loop of its link, and the process stays for as long as pages flow, up to 5 minutes.
With two heirs, two loops send. A large fleet has more heirs than a server has loops.

## Not built

Sending pages from another thread. It would need a core too, and a reader that is held up keeps evicted memory from being used again.
