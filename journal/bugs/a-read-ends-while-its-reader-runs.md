# A read ends while its reader runs

Suspected by a model that reviewed the watchdog. One that tested the client then showed it on real processes, where a buffer that should have held `deny` held `allow`. The watchdog ends an overdue future on another thread. If the loop was held up by that read's own reader, or went on at that moment,
the future failed while the reader still wrote. A caller that then used the reader's buffer for its next read could find the earlier read's bytes there.

The loop now holds a permit for each call of the reader, and the watchdog must take that permit, for good, to end the read. So a reader that blocks also holds up its own future, which is the lesser harm.
A lock would have let one such reader stop the watchdog for all other calls.

The same reading found that a call which `close()` refused before the loop had taken it stayed counted as open. The watchdog of that closed client then looked every 50 ms for ever.

Tests: `CarelessCallersTest`.
