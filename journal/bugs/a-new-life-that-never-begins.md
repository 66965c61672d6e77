# A new life of the database did not begin

Both were shown by a model that tested the operator's tools. Each was an outage, and lost nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `default_transaction_read_only`, a promoted standby was never admitted | `begin_life` and `confirm` did not ask for a transaction that may write | They do | `PoolersAndSettingsTest.aLifeBeginsOnAReadOnlyPrimary` |
| An upgrade, during which the standby was away for 15 s, was refused as a copy until `accept-loss` | `begin_life` overwrote the record by which the tables vouch for themselves. Its commit outlasted the call, and the next try found no record. A promoted standby was open to the same | It leaves the record. The controllers commit the new life and lineage without an instance, and then admit it like a restart, which writes the record | `PromotionsTest.itGoesOnVouchingUntilItsNewLifeIsAdmitted`, and a check in `FakeDatabase` |

Trusting any life that was begun on the same lineage would have been shorter. But the cluster may have gone on with the former database since, and what a dead server wrote there would be lost unnoticed.

**Cost.** A new life takes one more look and three more commits, about 0.2 s.
