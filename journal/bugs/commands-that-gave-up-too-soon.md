# `create`, loads and `export` gave up too soon

Found by two independent tests of 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `create` and `restore` exited at once if no controller listened yet, though the manual says that `create` waits a minute | The wait began after the first answer | They wait for nodes as [`adopt` does](the-patroni-hook-adopts-a-drill.md). So does a first `import` | `OwnClusterIT` |
| A long export to a file gave up at a second restart of a node, though storage answered | It counted its timeout from the furthest line, so the time spent writing lines again counted as waiting | It counts only the time without answers, by the class that backups already use | `StallTest` has the rule. Only the finder's script shows it in an export |

**Cost.** With a mistyped address those commands fail after a minute. They say at once what they are waiting for.
