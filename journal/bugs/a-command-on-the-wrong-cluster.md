# A command exits with 0 on the wrong cluster, or without doing anything

Found by a model that tested the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| With one stale address in `--connect`, 10 of 10 deletes reached staging, and production kept its grants | The first answer won, and the `cluster` setting was ignored | `Poll` needs most addresses to agree. Commands heed `cluster` |
| A file's `connect` beat the environment's `dir` | Only "typed or not" was known of a setting | The stronger place wins, and a tie is refused |
| `delete -hX9` prints the help | Clustered short options, and a `-h` on every command | Commands with operands have no `-h`. `--help` beside an operand exits with 2 |
| By reading: `get` exits with 1, "not found", when its JVM cannot start | The JVM's own code for that is 1 | The script runs `get` as a child and maps the codes. An `Error` in any command exits with 4 |

Tests: `WholeJobIT` and the launcher's `CommandsTest`.

## A wrong guess

The first fix refused only if the addresses disagreed. Writing its test showed the likelier case: production is paused or cut off, only the stranger answers, and nobody disagrees.
Requiring answers from most addresses would make `status` useless with two of three controllers down. So an address also counts if a node that answered lists it.

## What a test of the fix found

- `--cluster` was ignored when a command fell back to a local folder, as under cron. It is checked there too.
- `batch --delete a --help` and `-h delete k` still exited with 0. Help beside any part of a job exits with 2.
- We had said that an `Error` exits with 4. A full heap never got that far, since the JVM was told to exit on it, which it does with 3. Commands now end themselves.

## Cost and limits

When most addresses are silent a command waits 5 s for them. If the node that answers does not list them, as with storage nodes or other spellings, it needs `--cluster`.
A single address without `--cluster` cannot be checked against anything. The script cannot run writing commands as children, since killing it would leave the write running. For those, exit code 1 says "not applied", which is true of a JVM that never started.

The script that first showed the stale address sets `cluster = production` and then prepares staging, which is now refused. A copy that names staging for that one step has all 10 deletes reach production.

## Why one address alone cannot be checked

Take two runs of one command line, in one environment, that reach the same cluster. The operator meant that cluster in one, and another in the other. The command sees no difference, so it acts in both or in neither.
Refusing both would make `--cluster` compulsory, and break every script that follows the manual. It would also not tell apart two clusters with the default name.
Remembering which cluster answered at each address, as SSH does, fails on the first use, and in a pod or under cron, where nothing is kept. With TLS, credentials of one keyring already fail at any other's cluster.

## Commands that load or give up data name their cluster

The argument above weighed the break for all commands together. For `import`, `restore`, `recover`, `accept-loss` and `disown` a mistake cannot be undone, and they are run seldom, so with `--connect` they now need `--cluster`.
It takes an id too, which tells apart two clusters of the default name. Empty nodes have no id, so a load that founds a cluster needs the name. The refusal does not print the name of the cluster that answers, or it would be copied from there.

`put`, `delete` and `batch` still take an address alone, as every client does. Their test is now `aPutWithOneAddressAndNoNameReachesNoStranger`, and is still expected to fail.

The new test, `aCommandThatLoadsOrGivesUpDataNeedsItsClustersNameOrId`, found another fault at its first run: `import --overwrite` that was turned away by the wrong cluster exited with 4, and said that some lines may be in.
Older scripts that found these bugs were run as copies that set `RANGEFENCE_CLUSTER`, with no other change.

## One address alone is an assumption

We drafted the refusal for `put`, `delete` and `batch` too: exit code 2 for one address with no `--cluster`. It did not go in. Scripts rely on `put --connect HOST:PORT`, and two clusters of the default name would still be confused.
No command or client can know which cluster was meant, so this is now assumption 10 of the promises. The test stays, and is expected to fail.
