# An archiver of the log kept fronted keys out of memory

Status: fixed. Test: `aValueWaitsForNoArchiver` in `LostCommitsTest`.

An independent test ran `pg_receivewal` on a slot. All of 100 reads went to SQL 25 s after a commit, while the status said that all was well.
We took the archiver for a standby, and it reports a flush only once a segment. A receiver that reports no replay is now no standby. A recovery from its archive counts as a restore of a backup.
