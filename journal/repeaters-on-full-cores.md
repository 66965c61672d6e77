# Repeaters on full cores, and the onset of a crowd

Status: current. Evidence: real processes on one machine of 32 cores, and the simulation of a fleet. Most cases have two runs or one, so only large gaps count. Nothing has run on many machines.

## Full cores

With all processes on four cores, [repeaters](repeaters-for-a-crowd.md) had a worse median than the owner alone in 11 of 11 pairs.

We ran `bench one-key` with 300 clients and 4 servers, eight clusters side by side on four cores each, for 15 s after 15 s of warm-up. A script read each thread's time on a core and its waits for one.
Commit e1908e4a has it and the switches. A third round of the first two cases did not get past loading, since the host took half of the time, and it took a sixth in the first round shown. No answer was stale or torn, and most runs of every variant had errors.

| Writes; queries a second | Variant | Query p50, ms | Query p99, ms | Local reads, % | Messages a query | Server µs a query |
|---|---|---|---|---|---|---|
| 6; 12,000 | The owner alone | 0.16; 0.64 | 133; 125 | 66; 65 | 0.45; 0.40 | 61; 58 |
| | Repeaters | 1.4; 13 | 237; 309 | 26; 15 | 0.76; 0.75 | 93; 90 |
| | With leases from 4 reads | 0.22; 1.2 | 240; 116 | 69; 59 | 0.39; 0.47 | 73; 74 |
| | **None on full cores** | 0.14; 0.62 | 326; 180 | 66; 66 | 0.47; 0.38 | 57; 58 |
| 6; 24,000 | The owner alone | 0.21 | 133 | 68 | 0.27 | 34 |
| | Repeaters | 13 | 387 | 22 | 0.55 | 47 |
| | With leases from 4 reads | 0.86 | 651 | 59 | 0.26 | 37 |
| | **None on full cores** | 0.13 | 89 | 73 | 0.24 | 32 |
| 400; 12,000 | The owner alone | 20; 64 | 211; 889 | 17; 18 | 0.78; 0.58 | 76; 67 |
| | Repeaters | 41; 123 | 389; 836 | 16; 15 | 0.72; 0.57 | 91; 82 |
| | With 1 s of patience, and never barred | 101; 113 | 1,160; 901 | 17; 14 | 0.62; 0.61 | 85; 85 |
| | **None on full cores** | 11; 55 | 268; 438 | 18; 17 | 0.77; 0.59 | 72; 68 |
| 400; 6,000 | The owner alone | 4.9 | 201 | 17 | 1.0 | 146 |
| | Repeaters | 18 | 680 | 16 | 1.0 | 174 |
| | **None on full cores** | 4.1 | 227 | 18 | 1.0 | 132 |

There are two causes.

1. **At 6 writes a second, a crowd gave up its leases.** Its members ask for one from 16 reads of a version, where other clients ask from 4. That nearly doubled the messages.
2. **The extra hop is paid in waits for a core.** A loop waited 0.3 to 0.7 ms for its core each time with the owner alone, and 1.6 to 2.7 ms with repeaters at 400 writes a second. Four loops then wake for what one read in batches, and each question and recall wakes two of them in turn. The servers also spend a fifth more CPU.

### Wrong guesses

- We suspected that repeaters turn to storage after 50 ms, or are barred as slow holders, and so feed the overload. With neither, it was no better, and storage's CPU hardly differed.
- We suspected cold code. The servers' compilers took 0.2 of a core with the owner alone and 0.3 with repeaters, which is a fortieth of the machine.

### Options

| Option | Verdict |
|---|---|
| Leases from 4 reads | It ends most of the first cause, and none of the second. On idle cores it raised the query p99 again: 6.1 against 4.6 ms on real servers, and 14 against 11 on small ones, and doubled the median write. The median query fell from 0.2 ms to 0.07. The p99 decides, so 16 stays |
| A key is crowded only while its owner's loop is busy | Not built. A quiet crowd has an idle owner, and must be at the repeaters before its first write. Repeaters make the owner idle, so the sign undoes itself. And an owner on full cores is behind too |
| Not while the owner waits for a core | Not built in that form. A small server on a machine of its own lacks a core just when it needs repeaters most |
| **Not while it waits for a core, and all servers have one host** | Chosen. Only then does the work have nowhere to go. A cluster on several machines never reads the figure |

The sign is the mean wait each time that the loop needs a core, and not the share of its time, which depends on its load. Over 3 s it was 6 to 89 µs on servers with their own cores, small ones too, and 116 to 2,200 on full cores with no repeaters.
So the cores count as full from 250 µs, until the mean is under 100. The runs above had 80 there.

With that rule the median was at or below the owner's alone in six of six pairs. The p99 was above it in four and below in two, by up to 2.5 times, so these runs do not show that it is equal. Two runs of the owner alone differed fourfold.

**What it does not mend.** Servers that share cores under different addresses, such as containers, still use repeaters. So does a fleet whose machines are all full. There, at a few writes a second, clients send up to twice the messages that they would to an owner that could take them.

## Two servers, and queries of many keys

One pair of runs each, with two servers and 8 cores, at 4,000 queries a second:

| | Query p99 without repeaters, ms | With | Write p50 without, ms | With |
|---|---|---|---|---|
| `flash` | 24 | 28 | 12 | 15 |
| `revoke` | 6.7 | 36 | 11 | 31 |

One pair proves little, but `revoke` may lose. Nearly all its queries ask the owner anyway, so a repeater there saves no message, and its frames have no warranty.
Commit 64626046 has a crowded key ride to its owner in that case. The runs below found it worse, so it is left out.

### Two servers again

We ran three builds side by side with one seed, each on cores of its own that were drawn at random, after 15 s of warm-up. The machine had 32 AMD EPYC cores, and its host took 1.4% of their time at most.
*Before* is 83192d51, which has no repeaters and lacks other changes too. *Now* is 3192ab24 with two switches, which commit 6cc2830b has with the script. No answer was stale or torn.

| Load | Build | Query p50, ms | Query p99, ms | Write p50, ms | Write p99, ms | Server µs a query | Errors |
|---|---|---|---|---|---|---|---|
| The case above: `revoke --objects 20000 --ranges 1024 --rate 4000`, 20 s on 8 cores | Before | 0.36; 0.36; 0.35 | 49; 80; 36 | 42; 64; 35 | 158; 216; 141 | 192; 201; 188 | 546; 353; 75 |
| | Now | 0.37; 0.36; 0.37 | 46; 39; 36 | 36; 34; 34 | 142; 155; 139 | 192; 189; 195 | 14; 0; 14 |
| | Now, with no repeaters | 0.38; 0.36; 0.37 | 50; 30; 60 | 38; 20; 54 | 147; 139; 191 | 187; 193; 195 | 0 |
| | A crowded key rides to its owner | 0.36; 0.40; 0.37 | 109; 946; 38 | 66; 32; 31 | 255; 324; 150 | 201; 238; 191 | 5; 0; 0 |
| `revoke --rate 4000`, 20 s on 10 cores | Before | 0.32; 0.35; 0.29 | 1.3; 2.6; 1.6 | 3.1; 3.5; 3.0 | 7.9; 12; 7.6 | 151; 178; 143 | 0 |
| | Now | 0.33; 0.36; 0.32 | 2.6; 2.7; 3.0 | 3.2; 3.7; 3.1 | 10; 17; 8.5 | 171; 183; 163 | 0 |
| | It rides to its owner | 0.33; 0.38; 0.32 | 2.6; 5.6; 1.8 | 3.2; 3.5; 3.2 | 8.6; 24; 9.3 | 160; 272; 158 | 0 |
| `one-key --rate 8000`, 10 s on 10 cores, two runs | Before | 0.37; 0.43 | 3.3; 4.0 | 6.1; 6.7 | 17; 25 | 87; 100 | 0 |
| | Now | 0.45; 0.52 | 3.9; 4.2 | 5.8; 6.7 | 16; 24 | 117; 129 | 0 |
| | It rides to its owner | 0.43; 0.51 | 5.4; 29 | 5.7; 6.6 | 22; 112 | 117; 135 | 0 |

- **The fivefold loss did not come back.** That case has a p99 of 30 ms or more in every build, also with no repeaters. We did not look into its errors.
- **With its default data, `revoke` is slower than before** in three runs of three, by 2.0, 1.05 and 1.9 times. Those runs had no variant that lacks only the repeaters, so they do not name the cause.
- At a load that its owner can take alone, `one-key` gains nothing from a second server, and the servers spend a third more CPU.
- Riding to the owner had the higher p99 in seven of eight runs.

Seven more runs of `revoke` followed. The builds did not take turns, and their cores were not drawn fairly.

| Query p99, ms | Runs | Median |
|---|---|---|
| Before | 2.21; 1.42; 1.66; 1.52; 1.68; 1.41; 1.38 | 1.5 |
| Now | 2.64; 1.85; 2.17; 4.74; 1.37; 1.03; 1.07 | 1.9 |
| Now, with no repeaters | 2.08; 1.64; 4.42; 1.44; 1.39; 1.28; 1.20 | 1.4 |

### `revoke`, in turns

Then 83192d51 and 15346fbe took turns on a quiet machine of 32 AMD EPYC cores, with the script in the latter. Two clusters ran at a time on 12 cores each, beside the runs of `permissions` [below](#spacing). Each seed had the same cores in both builds.

    bin/rangefence bench revoke --objects 40000 --copy-share 0.025 --rate 4000 --warm-up 20s --duration 8s --then 4000,4000 --seed N

That is a fifth of the usual data, with the usual room for copies. Semicolons separate a run's three steps of 8 s. No answer was stale or torn, and nothing failed.

| Seed | Query p99 before, ms | Now | Server µs a query before | Now | Local reads before, % | Now |
|---|---|---|---|---|---|---|
| 1 | 2.7; 1.6; 1.4 | 2.5; 1.7; 1.8 | 173; 154; 153 | 169; 156; 172 | 16; 19; 22 | 7.7; 9.8; 12 |
| 2 | 1.6; 1.4; 0.92 | 2.5; 1.5; 1.1 | 155; 157; 142 | 172; 168; 146 | 11; 15; 19 | 12; 15; 18 |
| 3 | 2.1; 1.4; 1.6 | 3.2; **117**; 1.4 | 154; 146; 151 | 197; 181; 156 | 25; 26; 27 | 21; 23; 25 |
| 4 | 2.1; 1.9; 1.4 | 2.5; 4.5; 1.3 | 166; 150; 139 | 179; 185; 146 | 20; 23; 25 | 15; 20; 22 |

- **The loss shows in a cluster's first 36 s of reads, and not in the 8 s after them.** The new build had the higher p99 in seven of the first eight steps. In the last step the medians are both 1.4 ms. Over all twelve they are 1.6 and 2.1.
- Its servers used more CPU in 11 steps of 12: by 12% over the first two steps, and by 6% in the last.
- Both builds are still getting quicker throughout, as their code is compiled and their clients earn leases. The new build's runs also ended 8 to 12 s sooner, so its processes were that much younger when they were timed.
- With three seeds, fewer reads were local. That fits [the first cause above](#full-cores), that a crowd asks for leases later. But seed 2 lost no local reads, and was slower too. **So the cause is not proven,** and we changed nothing.
- The 117 ms and the 4.5 ms came in the same step of two separate clusters, and in both the generators began over 2% of the queries late, against 0.7% at most otherwise. That points at the machine, although its host took no time. We did not trace it, and the old build had no such step.

There was no time for a third round, or for `flash` and `catalog`. A first try with three clusters of full size was void: the host withheld up to 58% of the time, and 19 of 24 runs did not end within two minutes.

## The onset

Another change shifted the simulation's schedule, and the first second of a crowd in `FanOutTest` then had a p99 of 172 ms, where 150 is allowed. It has 300 clients, 8 servers of 8,800 messages a second, and a write every 3 ms.

We counted the messages in steps of 15 ms. The owner's queue stood at 30 ms for 150 ms. A read that met a write passed through that queue four times or more, and cost a receipt as well.
Nearly every client then asked the one backup too, which fell 20 ms behind, and is also a repeater.

| The first second's query p99, ms | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 172 | 116 | 136 | 123 | 121 |
| **A. The owner sends a read away if it is no hit** | 141 | 100 | 141 | 115 | 105 |
| **B. Links are counted in 512 bits,** so 48 suffice where 64 bits needed about 90 | 153 | 112 | 137 | 126 | 112 |
| **A and B** | 117 | 96 | 99 | 103 | 84 |
| A and B, with links counted from a third of the rate | 107 | 87 | 89 | 84 | 90 |
| A, and a crowd from about 30 links | 116 | 85 | 87 | 88 | 74 |
| A, and repeaters that wait 15 ms for the owner | 141 | 99 | 121 | 109 | 91 |
| A, and a backup that answers a sought key beyond its budget | 162 | 129 | 144 | 148 | 126 |
| A, and no second read of a key that the client knows to be crowded | 141 | 100 | 146 | 115 | 105 |
| A, and no second reads at all | 100 | 74 | 108 | 98 | 92 |

The two lower thresholds would send more keys through repeaters that do not need them. With 15 ms of patience, the later p99 doubled in the two seeds with slow storage.
We had expected that patience to be the cause, and then the backup's refusals. The bound of the last row says that second reads are a quarter of what is left, but a client cannot know of the crowd when it sends them.

A read is sent away only once. Otherwise a large value, which no repeater keeps, could pass between the two for ever. A and B have not been timed on real processes.

## Under a gateway's board

A gateway [publishes its leases](copies-in-python-and-node.md) to Python and Node, and such a lease may be a repeater's sublease. No rule had to change: each holder acknowledges only after the next, and each term ends within the one before.
`BoardUnderARepeaterTest` follows one copy through nine kinds of trouble, and catches a repeater that acknowledges too soon. It is simulated, and the pair has not run on real processes.

By our reading of the code, the owner hears nothing of the reads that Python and Node answer themselves, since a gateway is not told their keys. A quiet crowd of those alone may so go back to the owner, whose first write then recalls every gateway.

## What repeaters leave to do for warranties, rests and spacing

We tried them again in the simulation, with the switches of commit 64626046.

| | With | Without |
|---|---|---|
| Warranties: query p99 in the first and the next second after a stall of 50 ms, ms | 109, 5; 50, 23; 101, 17 | 547, 851; 619, 873; 628, 965 |
| Rests: the same | As above | 379, 501; 52, 23; 61, 16 |
| Rests: query p99 of a crowd whose key is written every 3 ms, after its onset | 23; 11; 27; 22; 14 | 12; 14; 25; 30; 16 |
| Rests: its write p99 | 49; 29; 67; 63; 40 | 19; 21; 39; 50; 28 |

- **Warranties stay.** Their case is many rewritten keys in one query, of which none is crowded. Without them the queue never ends.
- **Rests stay, narrowly.** For a crowd they gain readers little, and raise the write p99 by a quarter or more. But one stall of three lasted without them.
- **Spacing** acts only where one client sends a server thousands of reads a second, which is no crowd, so repeaters do not replace it. The simulation has no CPU time, and cannot try it.

### Spacing

So we tried it on real processes, with a switch in 15346fbe, in two alternating pairs on 8 cores. `one-key` cannot show it: each of its clients makes 27 queries a second.

    bin/rangefence bench permissions --objects 100000 --rate 200000 --warm-up 20s --duration 8s --then 200000,100000

| Queries a second | Spacing | Server µs a query | Client µs a query | Query p50, ms | Query p99, ms |
|---|---|---|---|---|---|
| 200,000, two steps a run | Without | 8.3; 8.4; 7.7; 7.9 | 9.8; 9.7; 9.7; 9.9 | 1.0; 0.62; 1.1; 1.0 | 94; 45; 55; 160 |
| | With | 6.8; 6.2; 6.9; 6.2 | 9.6; 9.5; 9.4; 9.4 | 1.1; 1.0; 1.0; 0.96 | 65; 111; 85; 54 |
| 100,000 | Without | 17; 16 | 19; 19 | 0.19; 0.22 | 4.8; 4.0 |
| | With | 17; 17 | 19; 19 | 0.23; 0.23 | 6.0; 4.4 |

**Spacing stays.** At the higher load it saves the servers a fifth of their CPU, which is 12% more queries per core, [as when it was built](fewer-messages.md). The clients' two cores were full there, so those tails say nothing. At half of that load it saves nothing.
