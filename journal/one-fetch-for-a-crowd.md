# One fetch for a crowd

[The last section](#what-ships) describes what ships. The others describe the tree of 03daedd8, which was never released.

Evidence: `CrowdsTest` and `FanOutTest`, and a prototype on 600 client processes.

## The problem

With 600 clients on separate machines, 71 to 94% of the slowest queries waited for one of the two newest hot keys. Each client asked for such a key again while it was on its way,
and one owner sent a value of 76 KB seven times to each. The clients then took the owner for slow, and a backup answered over half of those queries from storage.
In a prototype, one fetch for each key took the p99 of a crowd on one new key from 286 and 781 ms to 1.2.

## One transfer

A read that begins after a request has left cannot use its answer, which may be older than an acknowledged write.

| Option | Verdict |
|---|---|
| Share the answer anyway | Stale |
| Ask again at once, and say "only if it differs from what you are sending me" | No extra round trip, but the server must remember what it sent on each link, and old servers could not |
| Wait only if the first request is late | Nothing is added when all is calm, but a burst of reads still costs a transfer each |
| **Wait, and then use the answer's lease or confirm its version** | Chosen. A follower without a lease takes up to two round trips, and all followers share the second |

Followers hold the value themselves, so this works with no copies too. A read does not wait if the client's copy shows that the value is small, nor in a snapshot's later rounds.
Followers do not keep a request open: if its own reads have ended, they ask anew within a second.

The simulation's history check caught a planted bug that shares a request after it has left. That search is slow, so only `CrowdsTest` guards this in each build.

On one machine this showed no gain. The p99 of `flash` at 4,000 queries/s was 12, 42 and 196 ms, and 6, 8 and 118 in 0.2.0, in turns, with other clusters overloaded on the other cores.
The builds differed in much else too. It has not been timed on separate machines.

## Followers that starved

In an audit's rolling restart on a starved machine, eight reads of a rewritten hot key timed out. We looked for a fetch that never ends, and found none. Reading the code showed another way to wait for ever.

A snapshot that confirms a key leaves no fetch to follow, so the next read starts its own, and fetches of that key overlap. When one ended, its followers found the next already out, and followed that.
They got an answer only once a round trip passed with no second round in it, and slow round trips cause second rounds. In `CrowdsTest`, with a round trip of 30 ms, a read took up to 640 ms in a run of one second.

| Option | Verdict |
|---|---|
| A follower that has been passed on starts its own fetch | It misses those that a refusal sent on, and costs a further transfer |
| **A read shares any fetch that left after it began** | Chosen. It is the true condition for freshness, of which "has not left" was a special case. A counter on the loop orders the two, so no clock is involved |

The test's slowest read now takes under three round trips. The audit's run cannot be replayed, so we do not know that this was its cause.

## A crowded owner is not a silent one

A client cannot tell a queue at its owner from a pause, and must leave a paused owner within 250 ms. So the first crowd that keeps an owner quiet for 140 ms still sends readers to backups.
What can be avoided is doing so early, and doing so again.

- A read is hedged only if nothing at all has arrived, and never for a key that several reads still wait for. At first we counted those that a hedge had answered too, so a second read of a key at a stalled owner took 100 ms. It now takes under 3. The budget was 256 keys and then one in twenty, with a second budget and a count of slow servers to hold it back. It is one bucket now, of 32 keys and one in a hundred. We give up most of the gain against an owner that is slow for long but keeps answering.
- One wait of over 200 ms makes a link count as crowded at once, where the mean took a dozen. That fades within a second of calm.
- No ping follows a read that has no reply. It cannot pass the read, and added half again to the queue.

In the simulation, 300 clients read one key at three times what its owner could answer without leases, and the owner stalls for 1 s. On eight seeds, the p99 was back under 100 ms
after 4 s before the second of these changes, with one relapse, and after 3 s with it. Counting waits from 100 ms made that 2 s, but then a pause just after a hiccup was not left within 250 ms.

## A link that is opening

It was taken for silent after 140 ms, so slow handshakes led to more handshakes. A fixed longer limit would break the 250 ms for a paused server.
It now also gets twice the time of the client's last handshake. When all are slow, that grows with them. When one alone is, it is left as soon as before.

## Leases that do not pay

A copy's reads per version were a moving mean, so a quiet key that began to be rewritten was leased and recalled five more times in vain. The figure now falls at once to the last version's reads.

## Choosing a backup

`backupAt` scored every server for each key, on the client's loop, just while an owner was out. Three servers are enough to answer for any owner: a slice's best, its second, and its best in another zone.
They are found once for each of the 1,024 slices and each set of servers.

## What ships

A follower is one more entry among the sharers of a key, with a mark, so refusals, lost links and hedges treat it as they treat any read (R8). It differs from the design above in three ways:

- No read ever takes the answer to a request that has left. A follower uses a leased copy, as any read may, or asks again. Its second request leaves after it began, and a read follows only one that left before, so it cannot starve.
- Followers hold no value. They count as reads of the key, which gets it a copy. A client with no copies follows nothing.
- The request in flight is found through 4 KiB of guesses by hash, and not a map, since every key that travels pays for that.

A read follows a whole fetch, a request for a lease, the revalidation of 64 KiB or more, or a request that has had no reply for 5 ms. It does not follow other revalidations: in a spell of writes, that would double the wait for a marked key to save little.
Values that are so large that they wait for a turn on the link are still asked for by each read.

In `Fleet`, with 300 clients and an owner of 8,800 messages a second, three seeds each:

| Query p99, ms | Before | Followers | And the owner holds reads until the write ends |
|---|---|---|---|
| All turn to one key, 7,200 reads a second | 32; 31; 43 | 18; 12; 20 | |
| 14,400, and it is written once a second from the start | 340; 298; 370 | 203; 204; 214 | 203; 199; 211 |
| The same, written from 2 s later | 331; 319; 322 | 205; 216; 224 | 137; 146; 150 |
| 3,600, and it is written 20 times a second | 381; 365; 381 | 378; 386; 392 | |

**The aim of 100 ms for the second row is missed,** and its test is still expected to fail. A write costs each client a recall, an acknowledgement, a read and an answer. That is 1,200 messages, or 136 ms of this owner's time,
and no client can read between its recall and its answer. Holding reads comes near that floor. We left it out, since it makes readers wait for a paused holder and still misses the aim.
Only fewer messages would do: an acknowledgement that also asks for the next version would leave about 70 ms, by arithmetic. It changes the protocol, and was not built.
[Leases with a fixed end](a-stall-that-lasts.md#recalls-from-a-crowd) have since replaced most of those recalls.
