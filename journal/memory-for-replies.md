# Memory for replies

## The problem

Each link held at most 2 MiB of unsent replies, and one more value. We took that for a bound, as we once had with
[unfinished frames](unfinished-frames.md). In `verify surplus --episode large-values`, 200 clients read one value of 16 MiB. With
`-XX:MaxRAM=8g` all three cache servers ended, and no read was answered.

## Options

| Option | |
|---|---|
| Send from the cache's own memory | Not built. A stalled reader would pin its segment, and a miss has none. |
| One copy for all links that send the same value | Not built. It cures this case, and not 200 different values. |
| Send large values in pieces, each looked up anew | Not built. It needs no memory, but a value that is rewritten often would never arrive whole. |
| A budget, and a queue of readers that wait for it | Not built. A stalled reader looks like any other until it has had its turn, so 200 of them would each hold the memory in turn. |
| A budget, and refuse what does not fit | Kept. A healthy client asks again. A stalled one never sees the refusal, and so asks for nothing more. |

Those that did get their reply and then stall are closed, but only while over half of the budget is in use. A link may hold three times
what it leaves free, so the largest replies are refused first, and those of up to 64 KiB never.

`Backlog` sits under TLS, and looks at the socket's queue after each flush. If the kernel took everything, which is the usual case, that is one
comparison and nothing shared is written. It had 3 of 5,440 samples in a profile of a cache server flooded by `catalog`.

## The rest of its kind

Wherever work changes loops, a queue holds it, and one turn of one loop can fill that. A confirmed hint copied its value once for each waiting reader.
A client can pipeline 65,536 requests for a page of 1,000 keys. One miss keeps all 4 MiB of its request's keys. We found these by reading, and each
now has a `MemoryBudget`, as have storage's open writes and replies, which were bounded only for each group.

## Results

On an 8-core virtual machine, in four runs, 200 of 200 readers were answered, and in two earlier ones 78 and 192, the others mostly refused. Beside 200 stalled readers,
a healthy reader of the same value failed no read, and its slowest took 0.1 to 1.2 s.

200 writers of 16 MiB at first still left 17 to 38 outcomes unknown. Each refusal had cost the server the whole frame and a copy of it, and the client sent it
again half a second later. Now the server drops such a frame as it arrives, and a client's rest grows with the size of the write. None is unknown, and 17 to 30 are committed.

## Slow readers

Closing a link that had read nothing for half a second also closed healthy clients on a slow machine, and `verify surplus --short` failed in 1 of 2 runs, and 3 of 4 on another day.
No length of time tells a slow reader from a stalled one, and a longer one lets stalled readers keep the memory for longer.

| Option | |
|---|---|
| Drop the rest of a reply and keep the link | Not built. Every large frame would need a trailer, and slow readers would still void each other's replies. |
| Move a stalled backlog to disk | Not built. A cache server has no disk to rely on. |
| Let large replies take an eighth of the memory in each half second, and close after 3.5 s | Kept. Stalled readers cannot fill the memory before the first of them is closed, and a paused process holds an eighth. |

That left reads which ended as `TIMEOUT`. A server that was copying 16 MiB was taken for silent after 140 ms, and its readers had the backups fetch the value from storage.
A link that awaits a large value now has 2 s, and an owner's late word that a value is large is followed up.

Large values now leave three at a time, and others are refused and ask again. Beside stalled readers, a healthy reader's slowest read took 0.1 to 1.0 s.
Since then `surplus --short` has passed six runs of six on eight cores, and four of four on six.
Two that start together on eight cores still fail, before and after: the cold clusters cannot serve even the ordinary load, and keys are out for 50 to 84 s.
Beside `overload`, which began 12 s later, it failed two checks of its bulk load, and `overload` did not reach its peak in 90 s.
