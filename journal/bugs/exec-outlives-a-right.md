# `EXEC` ran commands whose rights had been withdrawn

Found by a model that tried the product as a user's report, and shown on real processes by two models that tested the release.

A user queued a write after `MULTI`, lost the right, and sent `EXEC` seconds later. The write was applied. Rights were checked only as commands were queued.

`EXEC` now checks all that is queued or watched against the rights of that moment, and a change of user fails the transaction.
[restarting-a-gateway.md](../restarting-a-gateway.md#rights-that-end-during-a-transaction) has the reasons. It costs one look at the prefixes for each key.

Test: `RevocationTest`.
