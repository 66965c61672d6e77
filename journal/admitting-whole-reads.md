# Admitting whole reads

**Partly outdated:** [a later entry](what-a-backup-read-costs.md) changes the window's curve and finds the causes of the stall's long tail. The guess about PostgreSQL [was wrong](turns-for-writers.md#a-window-that-follows-the-delay).

Evidence: `bin/simulate overloads`, which is seeded, `OverloadTrialTest` and `AdmissionTest`; and the rig of [real processes](misses-that-collapsed-storage.md), with each of nine cache servers held to a tenth of a core.

## The problem

With a third of the servers killed at 70% load, the rig answered 2% of its queries in the next ten seconds. We gave the simulation a price for each key that a server is asked for, be it refused or not, and it showed the same: 3%.
Its counts for each second gave five causes.

1. **Hits were sent for queries that failed.** A link that was far behind held back only its own keys. And it counted as far behind only once three full requests had waited for 250 ms, which a light client never has. Sixty such clients put seconds of work in each server's sockets.
2. **The server took its own delay for storage's.** A fill's answer waits for two turns of the loop. With turns of half a second, the window of reads fell to one, and in seconds 5 to 8 the simulated servers read 6 keys from an idle storage, while they refused 25,000.
   The refused keys came again and kept the turns long. So a shortage of CPU went on as shedding once it had begun. That fits the starved clusters that shed for minutes, though we have no trace of those runs.
3. **A permit was no limit.** It was freed after 500 ms, and a client had permits for at least 32 keys. On cold keys, storage was fully used and no query at all was answered for nine seconds. Each key was sent six times.
4. **A long queue passed for silence**, since the usual wait was a slow mean. The keys then went to backups, which were as busy.
5. **A stall passed for a lasting overload**, since that was judged after two thirds of a timeout, by how fast the line grew.

## Options

| Question | Options | Why |
|---|---|---|
| What says that a server is behind? | The client's own round trips; or **the server's word** | A client cannot tell a queue from a path that has become slow, and would starve such a link. The server times a turn of its loop with a timer, every 20 ms while reads come. The number goes in a field of the reply that was zero for hits, so old clients and servers need nothing new |
| How does the window follow it? | Additive increase; or **a function of the delay** | As for [reads at storage](misses-that-collapsed-storage.md#the-window): shares are equal, and nothing outlasts its cause. It rises by no more than the keys that are answered, or the whole queue would be let in at once |
| Where do reads wait? | One queue; or **one for each full link** | In one queue, a slow server's readers hold up all who once joined it. A read whose turn finds another link full moves there, and keeps its number |
| How do fills get a share of the loop? | Stop reading clients' links in turns; or **take the loop's delay out of storage's** | Fills were never short of the loop's time, only of permits. The first was not built |
| When does an overload count as lasting? | By the line's growth; or **once a read has waited for three quarters of its time** | One rule for three. With four fifths, twice the capacity was not yet known to last after 8 s |

The window halves for each step of delay. A short step keeps turns short, which suits misses. A long one keeps requests large, which suits hits. One seed each, with nine loops:

| Step | A third killed: answered in seconds 2 to 12 | From second 15 | Goodput at four times the capacity for hits |
|---|---|---|---|
| Before | 3% | 32% | 32% |
| 25 ms, while a long queue still passed for silence | 47% | 90% | 92% |
| 25 ms | 62% | 100% | 102% |
| **20 ms** | 60% | 100% | 120% |
| 12 ms | 75% | 97% | 122% |
| 6 ms | 79% | 96% | 108% |

Capacity is that of a closed loop of 480 queries, whose requests are smaller than a flood's. The other changes were not timed apart.
On cold keys, the keys that are sent fell from 17,000 a second to 1,800 by the tenth second, for 2,600 that were wanted.

## What failed

- Longer pauses for a key that is refused in spite of its permit saved a fifth of the refusals at the onset. But answers in a lasting overload then took over 200 ms.
- We first set the rig's load at 70% of what a flood gave. That rose from 5,400 queries a second to 15,000 and 22,000, so the kill then met three and four times the load, and 11% and 9% were answered.
  The threads' times show why no order of work would help there. The compiler takes a quarter of each server's tenth of a core, and the loop gets half. By those times a fill in cold code costs about as much as forty hits.

## On real processes

The rig ran before and after this change and [that for writers](turns-for-writers.md), in turns, three times each, on a machine of 32 cores. The host took about a quarter of the CPU in the last pair, so the table has the first two.
In that pair even the load before the kill was not carried, and only 2% before and 19% after were answered from second 15. Nine servers had a tenth of a core each, and 5,000 queries a second.

| | Before | After |
|---|---|---|
| A third killed: answered in seconds 2 to 12 | 0.1%; 0.1% | 14%; 4% |
| In seconds 15 to 25 | 36%; 33% | All; all |
| The 15 s after all nodes stood still for 10 s | 0.2%; 1.7% | 5%; 0.4% |
| A flood of hits straight after that, queries a second | 1,465; 9,643 | 4,635; 2,407 |
| A flood of misses that no cache can hold, with storage the limit, queries a second | 1,676; 1,581 | 1,847; 1,518 |
| No overload, 20,000 queries and 500 writes of 20 KB a second: cores of three servers | 0.60; 0.60 | 0.61; 0.60 |
| Cores of the clients | 0.48; 0.44 | 0.44; 0.43 |
| Query p99, ms | 39; 5.8 | 5.4; 5.2 |

So the kill's first target is missed there, and the stall is no better. With three cores for the nine servers, in one run, the stall was over 5 s after its end and the kill failed no query.

## Why a starved cluster outlasts a stall, which is open

We printed one run's counts for every other second. It took 25 s to recover, and no lease expired.

- During the stall the clients used 1.8 cores. In the 12 s after it the servers took up 170,000 keys in the seconds that we printed, while the clients wanted 300,000. But under a third were hits, and 6 queries were answered.
- The servers then shed 16,000 to 29,000 keys a second for 8 s, in the end while they were asked for only 3,500. Those readers had waited inside them, and had long left.
- One server was emptied for being unfit, which added its keys to the misses.

By reading, this is how the keys got there. A key whose server is silent goes to the next, and stops counting against the limit on backups when that is silent too. So each server's sockets hold a copy, whose timeout starts only on arrival.
And attempts that waited for any server all go to the first link that opens, whose window starts at its largest. A backup's read is many times dearer than a hit, and the simulation does not price that.

We would next start a new link's window small, hold a key back while its backup's window is full, and send none to a second backup while most servers are silent. None of that is tried.

## Also left

- The first kill's 3 s took 2.5 s in the last test run, and has gained no slack. A term of 1.6 s for servers would give 400 ms. But hits would stop that much sooner with no controller, which is the wrong way for a starved cluster, so we did not build it.
- `verify cold-keys` kept 96 to 118% of storage's capacity in its four episodes, on both stores. On PostgreSQL, `large` failed in our one run: 1 of 100 light writes was refused, and their p99 was 5.3 s.
  The likely cause is the first window of 128 reads for each server, which at 20 KB is 1.5 s of the throttled link that commits share.
- The product has about 400 lines more than before, where we had wanted fewer.
