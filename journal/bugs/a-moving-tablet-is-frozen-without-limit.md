# A moving tablet was frozen without limit

Found by a model that reviewed storage: a busy tag of 180 MB took no write for 36 s. [a-bounded-freeze.md](../a-bounded-freeze.md) has the cause, the options and the fix, which ships as described.

`BusyTabletStoriesTest` and `BacklogTest` show it. The cost is that a tablet which changes faster than it can be copied does not move, and that the sender notes the size of each change during a move.
