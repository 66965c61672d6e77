# Fronting Iceberg's JDBC catalog

The example should show that a real catalog can be fronted with its tables and its writers unchanged. Tests of our own could not show that, so it runs Iceberg's `CatalogTests`.

| Where to take the read | |
|---|---|
| Subclass `JdbcTableOperations`, and replace `doRefresh` | The shortest, and a commit costs nothing more. But the class is private to its package, so the example would have to live in Iceberg's. Not built |
| A JDBC driver that knows Iceberg's `SELECT` | It would rest on the text of a query. Not built |
| **Operations of our own, which commit through Iceberg's** | Chosen, since it needs only the public API. Iceberg takes as a commit's base only the object that it has read itself, so each commit reads the row and the metadata file once more |

Iceberg 1.12.0 has 109 such tests. 97 pass, and 12 skip themselves, since the catalog does not claim what they test: retries at a server, variants, names with dots, and required namespaces. Four more are ours.
They share one cluster and use the same few names, so a drop that is lost in one fails the next. With a planted map that never forgets a row, 73 failed. The class takes 41 s on four cores.

The tests are a module of their own. In `cli`, Iceberg's libraries would have been on the class path of every test and its nodes. `bin/rangefence` does not build it.

Two things failed at first. With a slash in the catalog's name, Iceberg spells tables' names in another way than its tests expect. And one test moves a real file and expects Hadoop's words for the error.
Hadoop was not worth its download for that, so a small stand-in for its file system uses those words.
