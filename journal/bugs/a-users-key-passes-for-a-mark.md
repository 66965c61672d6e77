# A user's key passes for a gateway's mark

**Since then,** writes under a tag of a mark's exact form are refused, so no user's key can be left out. A cache server still takes them from a loader, and from a gateway, since those of 0.3.2 write marks during an upgrade.

Found by a model that tested the release. `put` took a key such as `{rangefence-gateway:eu-1}grants`, and scans, exports and backups then left it out in silence.
A backup of 0.3.0 that held such a key could not be restored either, since `restore` reads its keys back through a scan.

**Cause.** A mark was known by its first 20 bytes alone.

| Option | Verdict |
|---|---|
| Refuse every write under that start | Keys that 0.3.0 stored would stay out of backups, and could no longer be revoked or restored. The gateway's own client would need an exemption, and the gateway a check of its own |
| **Know a mark by its whole tag**, which holds a name-based UUID | Chosen. No stored mark changes, and old keys are in the next backup |

A key under a tag of exactly that form is still taken for a mark, and so is the restore's. Only a program that copies or imitates marks makes one.

Test: `ReadsTest.aScanListsAUsersKeyThatBeginsLikeAGatewaysKey`. Scans and backups share the one check.
