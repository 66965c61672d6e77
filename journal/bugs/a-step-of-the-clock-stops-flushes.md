# A backward step of the wall clock stopped a storage node's flushes

Found by a model that ran the cluster on separate machines. [no-timer-on-the-wall-clock.md](../no-timer-on-the-wall-clock.md) has the cause, the options and the fix, which ships as described:
flushes are paced by our own `Throttle`, and JRaft's delays are cut to one election timeout.

`RocksEngineTest.aFlushWaitsForItsTurnOnTheMonotonicClock` and `TimerFactoryTest` show it. RocksDB now calls into the JVM about once for each megabyte that it writes.
