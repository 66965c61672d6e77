# No timer waits on the wall clock

Evidence: a step of one hour backwards, shown to a storage node alone through a preloaded library, at a moment when its flush was waiting.

## The problem

The promises say that the wall clock may step. On separate machines, one backward step stopped the flushes of two storage nodes in six for the length
of the step, and `status` blamed their disks. Our own timers were all monotonic. The wait was in RocksDB's rate limiter, which
works out its pause on the monotonic clock, and then sleeps on a condition variable until that time of day.

## What else waits

| Library | Finding | Now |
|---|---|---|
| RocksDB's rate limiter | As above | Not used |
| JRaft 1.4.1, from reading its source | The heartbeat, retry and catch-up timers take `due - now` from two readings of the wall clock. A step between them, a window of microseconds, adds its length to the delay | Our scheduler cuts each delay to one election timeout, which is the longest that JRaft ever means |
| RocksDB's periodic statistics | They go by the wall clock, and nothing waits for them | Left |
| The JDK's executors and parking, and Netty's loops | Monotonic | |
| pgjdbc's query timeout | It uses `java.util.Timer`, which goes by the wall clock | We set none |

## Options for the pacing

| Option | Why, or why not |
|---|---|
| No pacing | It had taken the share of writes over 4 ms from 1.89% to 1.35% ([a-quick-commit.md](a-quick-commit.md)) |
| Keep the limiter, and poke it from another thread | Any later request wakes the sleeper. But the poking thread can be caught by a step in the same way |
| **Sleep in a listener, after each range that RocksDB syncs** | Chosen. It is the same `Throttle` that paces snapshots. RocksDB attaches its thread to the JVM for each call, about once a megabyte |

With the listener, writes went on through the step. Its cost is in [what-a-write-costs-beside-the-floor.md](what-a-write-costs-beside-the-floor.md).
