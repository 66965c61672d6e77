# A new cluster was created on an empty primary, beside the host with the data

Found by a model that tested the stores, by reading.

**How it showed.** After a fail-over the former primary was installed anew, and was named first in the address. The controllers lost their disks. They created the schema there, and every key read as absent, while the second host was up with all the data.

**Cause.** A controller created the schema on the first primary that it reached. The survey of all hosts belongs to a recovery, and empty tables need none.

**Fix.** Before it creates the schema, it asks every named host. It turns to a primary that has one. If a standby has one, or a host cannot be asked, it stops and names that host.

**Options.** To go on without a silent host would keep a first start working before its standby is up. But the silent host may be the one with the data, and nothing else would know.

**Test.** `PromotionsTest.noTablesAreCreatedOnAnEmptyPrimaryWhileAnotherHostMayHaveThem`.

**Cost.** A new cluster's first start needs every named host to answer, or an address without it.
