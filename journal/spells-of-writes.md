# Spells of writes

Status: current, but promises on quiet keys now ship as [warranties](a-stall-that-lasts.md), and that entry found a thread for questions needless. Evidence: a simulation, and turns within single runs on a crowded virtual machine, unless a table says otherwise.

## The problem

`bench app-server` has a spell: the 8 most read keys get 1,200 writes a second. Query p99 was then 23 to 28 ms, and memcached's 2.6. The target was 1.5 times memcached's.
A query has 0.9 of those keys on average, and one in four has two or more. Each key is marked for a third of the time or more.

## Where the time goes

We timed each step with probes, on 12 cores with 40 servers, at 2,500 queries a second. The table is of five spells, in ms.

| | Share | p50 | p90 | p99 |
|---|---|---|---|---|
| A question about a marked key, as the cache server sees it | | 0.70 | 3.2 | 9.0 |
| The same in storage, once its group's loop has read it | | 0.07 to 0.13 | 0.4 to 0.7 | 5 |
| The wait of those that show a write which is not yet on record (G11) | 12% | 0.7 | 2.9 to 3.8 | 7 to 13 |
| A query of one round | 81% | 0.70 | 2.9 | |
| Of two | 16% | 3.3 | 12 | |
| Of three | 1.8% | 8.6 | 21 | |
| Of more | 1.5% | 17 | 53 | |

So a question is quick once storage looks at it, and the leader's lease nearly always spares the quorum. It waits for the group's loop, which also encodes and applies the spell's writes.
That loop ran for 23% of the time, and waited for a core for another 17%. A question is asked exactly when its group is busy.

A slow question also makes more rounds. The longer it takes, the likelier its answer is the new version, which has no age. With two such keys, confirming one meets the next commit of the other.
The slowest 1% of queries have three rounds or more, each as slow as a question.

**The benchmark had a fault too.** Its bundled servers all stood on every second serving thread, since binding a port takes a turn of the loops. With two threads, one ran for 77% of the time and the other for 1%.
The peers had all of theirs. Earlier figures of `app-server` therefore had three serving threads, not six. Mending that is no gain of the product.

## Options

Turns on real processes differed tenfold, so we first compared the options in the simulation: one client, 4,100 queries a second, and the same spell. A cell is query p99 / write p99, in ms, of two seeds.
*Slow storage* delays each message to storage by up to 1.5 ms, and *very slow* by up to 8 ms, with two servers and commits of 17 ms. The *busy client* handles 62,000 messages a second, and needs about 50,000.

| | Calm | Slow storage | Very slow storage | Busy client |
|---|---|---|---|---|
| As it was | 1.5 / 2.9 | 5.0 / 7.3 | 32 / 37 | 12.7 / 14 |
| **Pause only the keys that change** (shipped, and part of the rows below) | 1.6 / 3.0 | 5.0 / 7.2 | 33 / 36 | 9.9 / 11 |
| **Rest for twice the readers' wait** (shipped) | 1.5 / 3.7 | 4.1 / 11 | 19 / 46 | 9.7 / 10 |
| Rest for four times that wait | 1.5 / 5.0 | 3.9 / 16 | 16 / 49 | 9.0 / 8.9 |
| Pauses hold writes just before storage | 1.6 / 3.0 | 4.8 / 7.1 | 29 / 31 | 9.0 / 8.6 |
| That, from the second round | 1.6 / 3.0 | 4.4 / 7.5 | 22 / 31 | 10.6 / 12 |
| Eight questions out for a key, not two | 1.6 / 3.0 | 4.9 / 7.3 | 32 / 37 | 9.6 / 9.6 |
| A late answer counts as true until it left the server | 1.6 / 2.9 | 4.7 / 7.1 | 32 / 37 | 10.0 / 10 |
| Promises on quiet keys, at no cost to writes (a ceiling) | 1.4 / 2.9 | 4.9 / 7.3 | 33 / 37 | 3.0 / 3.5 |
| No question at all (wrong answers: a ceiling) | 0.75 / 3.0 | 0.76 / 7.1 | | 5.9 / 5.6 |

Then on real processes, with three storage nodes and three controllers on three cores, at 2,000 queries a second. The variants took ten turns of 1.5 s each.

| | The median turn's query p99, ms | Its range | Questions | A commit's median, ms |
|---|---|---|---|---|
| As it was | 31 | 9.7 to 70 | 18,100 | 7.4 |
| Pause only the keys that change (run twice) | 28; 22 | 15 to 90 | 17,000; 17,600 | 6.7; 5.4 |
| And rest for twice the wait | 12 | 7.3 to 31 | 12,100 | 5.1 |
| Or for four times | 12 | 7.3 to 36 | 10,500 | 4.6 |
| Or the ceiling of promises | 22 | 14 to 94 | 18,300 | 6.4 |

The rest beat both of its neighbours in nine turns of ten. With six cores for storage, no variant could be told from another.

On a quiet machine of 32 cores, with the thin transport and 30,000 objects, we alternated builds with and without both changes and [the client's rehearsal](warming-a-client-up.md).
Without them the spell's p99 was 5.0, 3.8, 5.4, 5.3 and 5.8 ms, and 44 on a stalled host. With them it was 4.4, 6.9, 4.9, 4.0, 3.9 and 4.0, and its writes' p99 was 8.9 to 13 ms against 6.6 to 9.5.
So beside quick storage the gain is within the noise. Against memcached's earlier 2.6 ms, the median of 4.2 misses the target of 3.9.

### The rest between commits

When storage is slow, each commit of a hot key ends with the next already queued, so the key is never a hit. Now the queued write waits while the readers of the last commit confirm their snapshots.
It is a trade: the tail of those writes is up to half as long again. It costs no throughput, since only writes that have queued and that commit as one are held. A conditional write, a lone writer, a write near its deadline and a key that nobody reads never wait.
Like a pause, it only delays a write that has not been sent, so no answer's truth rests on it, and it has no model.

### Pausing fewer keys

A third round sent a pause and its end to every owner of the query's keys. Leaving out the quiet ones saves 5% of a busy client's messages. The prototype always left them out.
A read of 1,000 keys that are each written now and then would not end that way, since each round is spoilt by another key. We first paused all from the fifth round, which the tables have, but that cost such a read two rounds, and its test showed it. Now a read pauses all once a quiet key has changed, or once it is slow.

### Not built

- **Promises on quiet keys** halve the second rounds, and gain threefold where the client has a queue. On real processes their ceiling gained nothing that we could measure, in two runs. They do nothing for a query with two hot keys, which is the tail.
  They would add a rule that freshness rests on.
- **Confirming the quiet keys only after the hot ones have settled** saves messages, but by reasoning adds a round trip to the slowest queries.
- **Answering "old" until the write is on record.** Without that wait, a question's p90 fell from 3.2 ms to 2.0, and in another run from 4.6 to 3.7. No client could tell, but it is not storage's latest commit.
- **A thread for questions** in storage would spare them the group's loop. It needs the lease, the tablets and the record of G11 to be safe for two threads. It is the next thing to try.

## Bursts are gone

S7 held contended writes until the wall clock reached a multiple of 128 ms. It [gained 16 to 24% of a flooded rate](reads-that-follow-writes.md#bursts), but at a fixed load
query p99 stayed at 77 ms, and write p99 rose from 104 to 155. It began only at 1,000 pauses a second for each loop. No promise rested on it.
The audit's run for it stays, as `--contended`, with the same load, faults and checks. It now requires further rounds where it required bunched commits.

## What a write costs the cache server

One server took 600 writes of 20 KB a second with TLS, and hardly a read. Its loop spent 248 µs on each, and woke 1.8 times. Its other threads spent 39 µs.
The profile is flat. Sending took 24% of the process, and sleeping and waking 11%. Our own steps, from the claim to the entry, took 16% with the encoding, and none of our methods had 1% by itself.
So we changed nothing there: the cost is four messages and two wake-ups on cold caches.
