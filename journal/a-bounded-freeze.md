# A moving tablet is frozen for 2 s at most

Evidence: one tag of 180 MB that takes 400 writes of 20 KB a second, moved between storage nodes 100 ms apart; `BusyTabletStoriesTest`.

## The problem

That tag took no write for 36 s, twice. The sender made eight rounds of catching up, a page of 1 MiB at a time, and then froze whatever was left.
One page in each round trip and commit is less than the writers' 8 MB/s, so every round ended with the whole tag changed again. A tag never splits,
and a drain moves it unasked.

## Options

| Option | Why, or why not |
|---|---|
| Give up when the rest is too large | Safe, but that tag could never leave a node that is drained |
| Slow the writers | It makes the application pay for our copying one page at a time |
| **Copy in waves that widen until they outrun the writers, and freeze when the rest fits** | Chosen. A leader lets 2 MiB of writes into its log at once, and the widest wave is 16 MiB. Waves start at 3 MiB, so a quiet move loads the receiver as before |

The estimate is the last wave's time, times the waves that are left. It must be under 1.5 s, which leaves room for writes that commit before the freeze does.
After eight of the widest waves without a new low, the move is given up with no freeze.

The same move now ended after 50 s, and the longest time without a commit was under 2 s (one run, on a busy machine). 912 of its 31,274 writes did not commit; we did not
trace how many of those met the freeze.

## Why a timer thaws nothing

At 2 s the sender only stops copying, and proposes an abort. The abort and the hand-over are entries of one log, and each applies only to a frozen tablet
of that generation. The receiver is activated only after the hand-over. So whichever commits first rules the other out, and late pages land in a
copy that nobody will activate.

After the hand-over there is no way back. If the receiving group loses its majority just then, the tablet is out with that group's other keys.

## A wrong guess

The first test asked where the tablet was after 40 s, and failed. It had moved, and placement had moved it back to even out the groups.
A tablet that is given up is likewise ordered again at once, so a link that is too slow for good keeps copying in vain.
