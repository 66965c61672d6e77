# A fronted read spells its rows by another catalog than its snapshot's

An independent review of 0.5.0 found three wrong answers by reading, and checking the first showed a fourth. No release had them. Each now has a held test, which gave the wrong answer before its fix.

| Wrong answer | Cause | Fix | Test |
|---|---|---|---|
| A shortcut gave an old row a new label | `RENAME VALUE` locks no table and voids no plan. A label is spelled from the session's cache, which can be newer than the snapshot | A value with an enum has no shortcut. The routine's second snapshot sees the rename | `ShortcutsTest` |
| The routine gave a new row an old label | Snapshots show a commit before sessions hear of it, so that cache can be older too. The review had taken the routine for safe | The read compares the cached labels with its snapshot's, and starts again | `UnheardCommitsTest` |
| A `bigint` went out as a number beside `front alter --columns` | In the same moment, the old reader got the new columns' spellings, by position | The reader is told the columns, and starts the read again unless they are its own | `UnheardCommitsTest` |
| A shortcut answered at repeatable read, or in another time zone | It trusted the session's settings, which a pooler does not keep | Each run checks the isolation, that it is on the primary, and the search path, which is set together with the other settings | `ShortcutsTest` |

The check for a standby has no test, and no test uses a real pooler. The models have no labels.

Options that lost:

- Looking a label up in `pg_enum` under the snapshot would keep the shortcut, but SQL has no cast from an enum to its row there. So a miss with an enum costs somewhat more than one on a partitioned table. We timed neither that nor the shortcut's new checks.
- An exclusive lock in `front alter --columns` is one word, but reads would wait for the whole migration.
- Detecting a pooler guesses at what the query can ask directly.

The moment in which a commit is visible and unheard lasts microseconds. But a session listens only when it takes a new lock, so the test reads in a transaction that has all its locks already.
