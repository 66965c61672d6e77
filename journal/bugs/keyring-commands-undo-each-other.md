# A removed user kept its access

Found by a model that tested the gateway. The three smaller faults below were found by reading.

`user remove` ran beside one to three `user add`. All exited with 0, but 5 of 23 removals were undone and 5 additions lost. Each command read the list and rewrote five copies, with no lock.
Every change now holds a lock on the keyring's `.lock`, from the command's own checks to the last write.

| Fault | Fix |
|---|---|
| A removal that failed halfway could not be repeated, since the keyring's own list was written first and no longer had the user | That list is written last |
| `--replace`, which the manual offers for a new secret, dropped the prefixes and so allowed every key | They are kept unless others are given. Refusing would have broken scripts that are right for users with no prefix |
| `certs` made a new `ca.key` over the old one if `ca.pem` was missing, and a new list of users if `users` was | It stops, and says where a copy is |

A first `certs` that was killed could also leave a keyring with no `admin`. The first list is now written with that user in it.

Test: `KeyringCommandsTest`. It uses two threads, so the lock between processes is shown only by the finder's runs on real processes.
