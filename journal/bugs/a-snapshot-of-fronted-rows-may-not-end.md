# A snapshot of fronted rows may time out

Status: open. Test: `aSnapshotEndsThoughItsChoiceOfKeysChangesInEveryStep` in `FrontedReadsTest`, which is expected to fail.

The known issues listed it. A snapshot of stored keys pauses their writers after a few runs. It cannot pause SQL writers, so it runs until its timeout if a row that chooses its keys changes in every run. It gives no wrong answer.

We built neither of two fixes. To delay the drops would let any reader hold up the application's commits. To keep a snapshot open in the database between steps needs new requests, and one of a server's four connections for each such reader.
