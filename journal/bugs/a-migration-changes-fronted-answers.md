# After a migration, fronted reads give other rows

An independent test found three migrations after which reads were wrong, with no error. Each took the table out of memory, but nothing stopped the reads that then went to the database.

| Migration | Answer | Cause | Now |
|---|---|---|---|
| Forced row security | `[]` for every ban | The policy hid the rows from the fronting role | Reads run with `row_security = off`, which makes that an error |
| A fronted column `count` is renamed | `[{"count":1}]` | `t.count` then means `count(t)` | Each read checks its columns under its own snapshot |
| A child table with two parents | `[]` | We followed only the parent with the lowest oid | The tables are listed from the top down |

Looking for the same kind gave three more. A key's column that changes to another kind of type is compared by a cast, where a literal in SQL would take the column's type.
A view with a column `tableoid` read as `[]`. Both now fail, as does a foreign table, whose rows follow no snapshot of ours. And `gin_fuzzy_search_limit`, set for the database, returned a random part of a key's rows. Reads now turn it off.

We did not refuse every table that is unfit for memory. A value column that has become an enum still reads as SQL shows it, and an error there would be an outage for nothing.

The check of the columns is part of [the look at the catalog](a-fronted-read-follows-another-catalog.md), and has no cost of its own. Test: `BothReadPathsTest`.
