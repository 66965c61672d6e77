# Comparing fronted reads with SQL, by seed

`verify front` kills processes around one well-behaved table, and so missed every bug that took only an odd name or an administrator's ordinary act. `LikeSqlTest` covers those.
Each seed draws names, shuffles sixteen acts, and has the cluster open, paused or dead for each. The acts are migrations, five kinds of restore, a publication and `REASSIGN OWNED`.
After each it commits as an application and as a replica, and compares every key with a superuser's query. It does so again after `front resume`, when no read may fail and an open cluster must have hits.

A real cluster would spend 2.3 s on each DDL command, which leaves room for few. So the test has the real SQL, relay and readers, but a map for a cache, which takes a new lease for each read, and closings that do not wait.
It therefore finds what is wrong for good, and not what is wrong for the rest of a lease. The held tests cover that.

On release 0.4.0 it failed in these ways. One failure ends a seed, so we ran some acts alone, with `-Dfront.acts`.

| Act | Failure |
|---|---|
| Every keyword as a key's column | A stale value |
| `REASSIGN OWNED` | Commits fail |
| Each of the three restores of data | A stale value |
| A restore without privileges | Leases fail |
| Forced row security, and a child with two parents | `[]` for a key with rows |
