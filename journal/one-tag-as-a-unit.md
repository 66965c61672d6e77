# One tag as a unit

Batches and listings make a `{tag}` the unit of modelling, so one tag may be large. Two things stood in its way.

## It got one thread's share of the memory

A tag has one position, so one loop, and each loop had a fixed share: 179 MB of a 1 GiB server.

| Option | Verdict |
|---|---|
| Place entries by the key's hash instead of its position | A batch must mark all its keys on one loop, and a move must find a range's entries in one place |
| Shift quotas between loops on a timer | Needs a measure of need, and a second policy beside eviction |
| One pool, and each loop evicts its own entries | Whoever filled the memory first keeps it: an idle loop never evicts |
| One pool, with S3-FIFO's two queues taken as the whole server's | Chosen |

A segment is stamped when it joins a queue. A loop that needs room works out, from counts that the others publish, whose turn it is: probation or main, and then
the loop with the oldest segment there. Only that loop may change its entries, so it is asked by a task, while the asker goes on in the spare segments. A loop cleans
its own unless another's segment has waited over twice as long, so under even load hardly any task crosses threads.

We first meant to let each loop choose between its own probation and main, and compare only ages. On paper that lets a sweep over one tag squeeze the other loops' hot
entries, since a loop with few misses never has a tenth on probation. Choosing the queue for the whole server keeps S3-FIFO's resistance to sweeps.

`EntriesTest` moves a working set of three quarters of the memory from all loops to one tag, back, and to another tag. Each ends with under 1% misses.

## Moving it stalled for seconds

The guess was that a hand-over fills a linear-probing table in hash order. Copying one tag's entries between two indexes, page by page, on one thread:

| Keys | Load of the old owner's table | Before | After |
|---|---|---|---|
| 2,000,000 | 0.48 | 0.8 s | 1.4 s |
| 2,800,000 | 0.67 | 34 s | 1.4 s |

These are single runs on a busy machine. The guess was right, but only above a load of a half: the walk wraps around the smaller table, and its second pass then
overfills one end. With the 2 million keys of the report alone we would have dismissed it.

Each size of table now has its own order, which needs no random seed and so keeps the simulation repeatable. The price is that growing a table writes to random
places: the slowest page, in which 4 million slots are made, took about 60 ms, against 30 to 80 before. A scan's cursor now names its table's size, and starts a
resized table again.

## On real processes

We loaded 2.8 million values of 250 bytes under one tag, in batches of 1,000, into a server with 1 GiB and eight threads. That took 21 to 23 s, and it kept them all,
in 909 MB. Then we moved the tag away and back under light reads, writes and listings, in two runs on a busy machine. The four moves took 48 to 94 ms. The slowest
read took 27 to 106 ms, the slowest write 49 to 169 ms, and none failed.

The first run showed another fault. The new owner received a million entries, which is the hand-over's budget of 256 MiB, but had storage check only 130,000. The
rest had found the queue of late hints full, and took memory without ever being a hit. Such hints now get a sweep, and all were checked some 30 s after the move.

Still slow: the copy's passes for the most read entries walk the whole index, with a round trip for each step. In the first 4 s only about 15,000 entries had arrived.
