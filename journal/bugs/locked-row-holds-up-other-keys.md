# A row that another session had locked held up other keys' writes

Seen once by a model that tested PostgreSQL as the store: it halved the other keys' writes, and left 20 unknown in each 10 s.

**Cause.** Writes share a commit, and the whole commit waited 2.5 s for the row, longer than its clients.

**Fix.** A commit waits 200 ms for a row. Then it starts again, tries each write's rows without waiting, and refuses only the locked ones, with the cause.

**Options.** Halving the batch, as for a constraint, would wait up to eight times. A short timeout alone would refuse writes that only waited for the table to grow.

**Test.** `RefusalsTest.aLockedRowIsNamedAndHoldsUpNoOtherKey`.

**Cost.** One subtransaction in each commit.
