# Built for 0.5.0, and not merged

These changes are in the history, but not in the tree. `git cherry-pick FIRST..LAST` brings one back, with its own journal entries and measurements.
Each had an independent test of about 30 minutes, on a machine with five times more work than cores. There a slow test could not be told from a broken one.

| Change | Commits | What is known | Why it stayed out |
|---|---|---|---|
| Other servers answer for a crowded key | 755baa98..45879bd4 | With 600 clients on small servers, the query p99 fell from about 450 ms to 15. Over 900,000 checked reads under faults were right | On full cores the median was worse in 11 of 11 pairs. Try calling a key crowded only while its owner is busy |
| Storage: threads for each group, look-ups on workers, parallel refills, paced forgetting, and a budget for writes | 755baa98..ade142f3 | With files in memory, 18,900 to 24,700 writes of 20 KB a second, against 10,500 to 22,400, for a quarter more CPU a write | It moves the simulation's seeds and touches the upgrade, and those tests had not run. One starved soak had a key out for 161 s, of which 100 are unexplained |
| Parallel backups, exports and sorting, and loads straight into storage | 14ddb419..c45dfaa8 | A review found that a paused loader could write into a later cluster. The fix has not been run | `BackupIT` timed out on two shared cores |
| `rangefence.asyncio`, errors with reasons, and copies in Python and Node | 05c56d2c..161b2ab5 | 2.4 million checked reads under faults were right, and a planted bug was caught | A case of `GatewayIT` failed on two shared cores. Fronted keys, other clocks and Node's cluster module were not tried |
| Controllers promise no lease after 9 s without storage | 2bc9991b and 0ab8ce68 | It ends the answers of old controllers after `recover`. Hits then stop about 11 s into an outage of all storage | It moves every seed, and two tests of open bugs then pass by chance |

## What we would do differently

Eight changes were built side by side on 32 cores, and all were tested in the same half hour. Writing them took less time than we had planned, and the machine was the limit.
Fewer at a time, each with enough cores for its own fault tests, would have shipped more.
