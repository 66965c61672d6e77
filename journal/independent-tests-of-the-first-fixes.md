# Independent tests of 0.5.0, and of the first fixes for 0.6.0

Three testers tried 0.5.0 for about 50 minutes each. Four others then tried the fixes for up to half an hour, before those were merged. All were models that had not written the code. They shared 32 cores with six builds, so they judged no tight time limit.

## On 0.5.0

| Part | Without a wrong answer | Finds |
|---|---|---|
| The core | 38 million answers, under 97 power cuts that dropped unsynced data, 84 faults of linked servers and 132 with repeaters | [A drained linked server stranded clients](bugs/a-drained-server-strands-clients.md) |
| Clients, the gateway, poolers and fronting | 2 million reads under about 490 faults | [A drill made the real cluster's fronted reads stale](bugs/a-restored-dump-passes-for-the-original.md) |
| The operator's tools | 380,000 reads, in 15 recoveries under network cuts, mixed releases and `pg_upgrade` | That drill too, [replaced controllers](bugs/replaced-controllers-recover-by-themselves.md), [`disown`](bugs/disown-refuses-after-the-manuals-steps.md) and [`front setup`](bugs/front-setup-fails-reads.md). `recover --without-missing` also hung between controllers of 0.5.0 and storage of 0.4.1 |

The 50 or so failed reads in each earlier run of recoveries on PostgreSQL are very likely the documented ones, while no controller answers. The count fits, but those runs were not repeated.

## On the fixes

Every trial found something, and most finds were new bugs of the fixes.

| Fixes | Finds | What became of them |
|---|---|---|
| Pauses, repeaters and full disks | 2 | [One change was taken out, and one mended](bugs/slow-reads-keep-a-hot-key-paused.md) |
| Where ranges go | 5 | [Four are fixed](bugs/the-wait-for-returning-servers-went-too-far.md) |
| Fronted primaries, the PostgreSQL store and cluster ids | 7 | [All but `COMMIT PREPARED` are fixed](bugs/holes-in-the-first-fence.md). Releasing a database whose connections are all taken is still a race |
| `recover`, imports, users and the gateway | 4 | The lock-out is fixed. Repeated imports and resent writes are narrowed, and stay in the README |

**The fixes of those finds had no trial on real processes.** A fifth tester read some of them, and reported two holes in [the users' floor](a-floor-for-users.md), which were then fixed. Its scripts could not run in time.
It also suspects that a subscription writes past the fence while its table is paused. That is not confirmed.

## What the whole test run showed

The first run of the merged fixes failed four jobs.

- Two seeded simulations caught cache servers that would call [the controllers' new keys](the-controllers-charter.md) absent. Servers now refuse those keys.
- The planted bug of ignored deadlines had been caught by 3 seeds of 1,000, and now by none. We did not find why. A directed story catches it now, and nobody but its author has checked that replacement.
- `rolling-restart` failed one read, while builds and seeds ran beside it at idle priority. We had assumed that those would disturb nothing. It failed once more beside a build, where 0.5.0 passed.
  On an otherwise idle machine, two runs of each release side by side all passed, with the same CPU time for each role, and longest outages of 3.5 and 4.3 s against 4.6 and 4.5 s for 0.5.0. The scenario has little slack in either: reads take 2 to 3 s at p99 in its first seconds.

Of the 26 scripts of the known losses and wrong answers, 22 hold unchanged on the merged fixes. The other four meet a new refusal and cannot tell, so they need the patches in [scripts](scripts).

## Not tried, or not passing

- `verify operators --episode recreated` was rewritten for servers that follow no other cluster. It has not passed yet, and CI does not run it. On three cores it had an outage of 31.6 s. On eight, the longest was 4.8 s, but an old client's call failed with a timeout, and not with the advice to restart it.
- Two checks of the users' floor have only unit tests, and the simulation does not cover it.
- The adapted scripts of fronted primaries were not run on 0.5.0.
- No cluster of separate machines ran the new placement of ranges.
