# The scripts of the old bugs, run on 0.5.0

Status: a record. The verdicts are model-labelled.

Earlier independent tests left scripts that show the bugs of 0.4.1 and 0.4.0 on real processes. An independent test ran 107 of them on ad8adc9a, on eight cores of a busy machine.
None showed a wrong answer or a loss, beyond the later column below, which the manual describes.

| | Hold | Fail | Cannot tell | Not tried yet |
|---|---|---|---|---|
| First run, five at a time | 50 | 10 | 40 | 7, kept for cores of their own |
| In the end | 101 | 5 | 1 | 0 |

Where 0.5.0 changed what a script must type or expect, we adapted a copy. The adapted copies were not run on a build that has the bug, so that they can still fail rests on reading them.
Three of the scripts that hold only read the manual.

## What fails or cannot tell in the end

| Bug | First verdict | Cause and adaptation | Final verdict |
|---|---|---|---|
| Versions run out without controllers | Fails | The bug is there, after 16,777,214 writes to one range | **Fails.** A known issue, with a marked test in `FallbackTest` |
| Most queries fail after a third of starved servers die | Fails, alone | The bug is there. The script asks that 33% are answered in seconds 2 to 12 | **Fails,** at 10%, and at 31% and 13% on 9ada4168. 0.4.1 has 13% and 12%. A known issue, with a marked test in `StarvedClusterTest` |
| Reads fail after all cache servers restart under 10,000 reads a second | Fails, alone | The bug is there. In the first run, cold servers shed load for 3 s after a light client was served again | **Fails,** with 26,081 and 22,983 reads, and 2,889 on 9ada4168. 0.4.1 has 1,412 and 27,513. A known issue, with a marked test in `StarvedClusterTest` |
| A fronted miss costs the database many times the `SELECT` | Cannot tell | `front add` needs `--columns`, so we named them all | **Fails,** at 14 and 12 times a `SELECT` in a loop, and 6 for a paused table. The script allows 5, and its report of 0.4.1 had 31. Now a known issue. It has no marked test, and [`bench front` measures it](cheap-fronting.md) |
| With default columns, a later column is left out | Cannot tell | `front add` now refuses to choose columns. The copy checks that the refusal leaves no trigger, and then names them | **Fails** in its second half, by design: a value has the named columns alone. `front status` lists those, and nothing names the new one. [The manual](../docs/front.md#migrations) says so |
| A library skips the event triggers | Cannot tell | It needs supautils, which neither Debian nor conda-forge has | **Not run** |

The runs of the two overloads are too few and too far apart to show a gain or a loss against 0.4.1.

## Outdated scripts that hold once adapted

| Bug | First verdict | Cause | Adaptation |
|---|---|---|---|
| An export shows a state that never was | Cannot tell | A load needs the cluster's name | Name it |
| An import's refusals hide their cause | Fails | The same | Name it |
| Repeated keys exhaust an import's heap | Fails | The same, and then it misread a half-written line of progress | Name it, wait for the import's end, and check that the last line wins |
| Two shares open a cluster with two sources | Cannot tell | The same | Name it |
| An import opens an unfinished restore of 0.3.2 | Cannot tell | The same, and then it tried to export the closed cluster | Name it, and accept a cluster that stays closed |
| An import never ends while ranges move | Cannot tell | The same. A direct load can also end before the script sees it at 60% | Name it, and start the moves at the first line of progress |
| A stopped backup drops its helpers' parts | Cannot tell | The same | Name it |
| `front pause` fails reads | Cannot tell | `front add` needs `--columns` | Name all columns |
| 500 names cost an idle database a core | Cannot tell | The same | The same. It now takes 2% of a core |
| A migration changes answers in silence | Cannot tell | The same | The same |
| A refused `front add` fronts the table | Cannot tell | The same | The same |
| Commits wait for a relay that oversleeps | Run only as adapted, alone | The same | The same |
| A key column named `by` stays stale | Cannot tell | A key with no rows is now null, and was `[]` | Read null as no rows |
| A data-only restore revives old entries | Fails | The same | The same |
| A data-only restore changes the secret | Fails | The same | The same |
| A restore with triggers disabled stops the drops | Fails | The same | The same |
| Any user forges an acknowledgement | Fails | The same | The same. It imitates the protocol of 0.4.0, so it now proves little |
| Reads are stale with `event_triggers=off` | Cannot tell | The same | The same |
| A gateway's restart loses a `WATCH` | Cannot tell | `WATCH` is refused | Ignore the refusal and send the transaction. No revocation is undone |
| A failed `WATCH` fails the pool's next transaction | Fails | `MULTI` takes no writes | Follow it with a plain pipeline that writes, and a `MULTI` that reads |
| A standby's reboot costs the fail-over | Cannot tell | A new primary needs `adopt` | Adopt it after the promotion |
| A restart after a promotion costs the fail-over | Cannot tell | The same | Adopt it after the repair, and in a second run before. There `adopt` exits with 4 after 60 s, since the database takes no commit yet, and the cluster goes on after the repair |
| The cluster stays with a former primary | Cannot tell | The same | Adopt it after the promotion |
| The chart's kept job stops a second install | Cannot tell | The chart has no job, and refuses `create=true` | Install without it, and check that no job is left |
| The chart's kept job fails a rollback | Cannot tell | The same | The same, on Helm 3.19 |
| A local cluster cannot go back | Fails | It goes back to 0.3.2, which does not know `plain-writes`. 0.5.0 goes back only to 0.4.1 | Go back to 0.4.1 |
| A change of partitions tears a read | Cannot tell | Each change took about 1.5 s, so it made 65 of the 300 pairs that it asks for | Keep the table out of memory with an open `ALTER SCHEMA`. It then made 500, with no torn read |
| A full heap loses a recall | Cannot tell | The script's own thread ran out of heap, also on 0.4.1 | Retry failed reads, wait for each close, and guard the code that fills the heap. It then held for 66 rounds, with a level heap, once we ran it on one core with `-XX:-UseGCOverheadLimit`. We did not separate those two |

The refusal of 0.3.2's unfinished load reads "is being loaded from unfinished", and first advises running that load again, which 0.5.0 refuses too. It does name the two ways that work.

## Scripts that held for the wrong reason

We searched the passes for these changes, but did not read every one. Five passed without testing their bug. All hold once adapted.

| Bug | Why it passed | Adaptation |
|---|---|---|
| An import of an export undoes revocations | The import was refused for want of the cluster's name | Name it |
| Shares leave a file out | The same | The same |
| A swap of schemas tears a read | It looked for `[]`, so a read with every row missing would have passed | Read null as no rows |
| The simple query mode reads an empty table | The same | The same |
| Going back runs the newer release | Its archive lacked `server-jar.txt`, so the newer installation did not start | Pack that file, and go back to 0.4.1 |

## Faults of our own set-up

These hold unchanged. We had set `RANGEFENCE_CLUSTER=rangefence` for all scripts, but a local cluster has a name of its own, and rightly refused. We had also let overloads run beside other scripts.

| Bug | First verdict | Cause |
|---|---|---|
| Merged writes share a constraint | Cannot tell | The wrong name |
| The write window never reopens | Cannot tell | The wrong name |
| Queued checks commit nothing | Cannot tell | The wrong name |
| A range that was granted back refuses writes | Cannot tell | The wrong name |
| A server that takes no new connections keeps its ranges | Cannot tell | The wrong name |
| A linked server with a closed port keeps its ranges | Cannot tell | The wrong name |
| A sound server fails its trial | Cannot tell | The wrong name |
| A dead port gets a trial | Cannot tell | The wrong name |
| A leased read ignores its memory limit | Cannot tell | The wrong name |
| Parallel steps take turns | Cannot tell | The wrong name |
| `close()` after `drain()` waits for itself | Cannot tell | The wrong name |
| A snapshot of 60,000 steps freezes the client | Cannot tell | The wrong name. Beside other scripts it then **failed**: the loop was held for 3.6 s, and one other read timed out. Alone it held in 12 of 12 attempts. That delay is a known issue |
| Node refuses a write that committed | Cannot tell | TypeScript was not installed |
| A storage node that is scaled up again stays drained | Cannot tell | `status` timed out beside the overloads. In the second try, leftover nodes had its ports |
| A polite writer waits beside a flood | Cannot tell | Shared cores |
| A greedy writer starves a light one | Fails | Shared cores: 468 writes failed, and none alone |
| An idle cluster refuses writes after a surge | Cannot tell | Shared cores, and we stopped it |
| A flood of hits loses goodput | Cannot tell | Shared cores, and we stopped it. Alone it loses 6%, of 10% allowed |
| A backlog keeps the client's loop from its sockets | Cannot tell | Shared cores: a read timed out |

The leftover nodes, whose folder had been deleted, said "the disk is full". We first believed them. They also voided one try each of the adapted scripts for the former primary and for going back.

## Again on 9ada4168

After the code for 0.4.0's programs was deleted, and the leases and the libraries' copies had changed, we ran 26 of the scripts again: those of going back, loads, mixed histories, the chart, Python and Node. All held.
Up to ed6d4e45, only the `user` commands changed after that.

We also rolled 0.4.1 forward, back and forward under an old and a new Java client. Then we finished the upgrade, lost the only controller's disk, and ran `recover`. Every read was checked against the record of writes.

| Store | Reads | Writes | Backups, by both releases | Wrong |
|---|---|---|---|---|
| Storage nodes | 63,510 | 35,166 | 6, each of one instant | 0 |
| PostgreSQL | 20,406 | 12,368 | None | 0 |
