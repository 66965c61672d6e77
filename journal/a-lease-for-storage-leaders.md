# A lease for storage's leaders

## The problem

A reader of a key that is being written [asks storage which version is committed](reads-that-overlap-writes.md). That is half of the reads on `hot-key`, and
a twentieth of the keys on `contended`. The question needed a quorum, and passed seven threads. The longer it takes, the likelier its answer is the
new version, which has no age and so costs a second round.

## Options

| Option | Verdict |
|---|---|
| The leader answers alone for 20 ms, and a candidate counts votes 25 ms late | **Built** (G14, `LeaderLease`). Three threads. |
| The same, but the successor is elected at once and waits before it answers | Turned down earlier, since followers would apply the write while the old leader denied it. |
| Followers withhold their votes for a term | Every way of voting needs the rule, and so does a restart, which forgets the promise. |
| The write says that it must stay hidden for some time, in which the owner need not ask | Not built. It holds up the entries behind it, and PostgreSQL hides nothing. |

Delaying the count takes one line at the candidate, and needs no memory anywhere. While a lease runs there is no successor at all, so the simulation's oracle forgives nothing.
A leader never removes itself, so the first successor always needs someone else's vote. Every election and hand-over takes 25 ms longer.

Only an owner's questions use the lease, since its answers rest on clocks anyway. Backups' reads, and the renewal of an owner's lease (L10), still trust none.
A commit renews it as well as a barrier does, so a group that is being written seldom sends anything for it.

## Figures

`hot-key` at 16,000 queries/s on an 8-core virtual machine. The variants took seven turns of 3 s each in one run. In ms:

| | A question: p50 | p99 | That key's reads: p50 | p90 | p99 | The median turn's p99 |
|---|---|---|---|---|---|---|
| A quorum | 0.57 | 2.1 | 0.38 | 1.4 | 3.1 | 3.1 |
| The lease | 0.21 | 1.2 | 0.23 | 0.8 | 3.5 | 2.6 |
| No question (wrong answers: a ceiling) | | | 0.12 | 0.3 | 2.3 | 0.9 |

The p99 over all turns did not improve, since a few stalls that strike every query decide it. Quicker questions are shared less, so there were 60% more of them.
They cost the cache servers 5% more CPU, and storage 4% less.

With everything else that was built meanwhile, `bench hot-key --objects 15000 --rate 16000 --warm-up 30s --duration 15s` gave that key these read p99s, in ms.
A preloaded library made each sync slower, and writes then took 50 ms at the median.

| | a955ac1f, one run | After, two runs |
|---|---|---|
| The disk as it is | 2.9 | 1.5; 1.8 |
| Every sync 20 ms longer | 7.9 | 3.0; 2.3 |

So the aim of 2 ms is met beside a quick disk, and missed beside a slow one. The key is then always marked, and there is a question for every second read.
[The prototype with a quorum's question alone](reads-that-overlap-writes.md#figures) had 1.9 ms there. We did not try it with the lease.

## How it is checked

The model `leader-lease` fails if the term counts from the reply, or the wait from the candidacy. The simulation got a fault that cuts a storage node from its peers
alone, so that owners go on asking a deposed leader. With a lease that never ends, 13 of 400 seeds then fail. `ReplicationTest` times a real successor's first message.
