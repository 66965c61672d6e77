# Standbys cannot be asked where transactions are serializable by default

Found by an independent test on real processes. It is open, and no fix was tried.

**How it shows.** With `default_transaction_isolation = serializable` and a standby in the store's address, a first start is refused, misses fail while the controllers are down, and `recover` needs `--without-missing`. No answer is wrong.

**Cause.** A standby refuses every query of a serializable transaction. Only sessions on a primary get `read committed`.

**A way to fix it.** Ask each host in a transaction that names its level. A setting at the login would not pass a pooler.

**Test.** `PromotionsTest.aStandbyIsAskedAlsoIfTransactionsAreSerializableByDefault` is expected to fail.
