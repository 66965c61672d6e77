# Spring on an old Lettuce hid a refused revocation

A review objected when [transactions became read-only](../transactions-only-read.md), and an independent study listed it as a regression: 0.4.1 had thrown an exception.

Spring's managed transaction hears only the reply to `MULTI`. The gateway refused that to a writer whose library named itself Lettuce, which Lettuce does only from 6.3 on. On an older one, a revocation returned normally and changed nothing.

A writer whose library gives no name is now refused too. That costs `redis-cli` and hand-written clients one `CLIENT SETINFO` before a `MULTI`.

| Other fix | Why not |
|---|---|
| The refusal of 0.4.1, which spared the users in `plain-writes` | Those are the very users whose Spring programs write |
| Know an old Lettuce by its `HELLO 3` | Lettuce 5 may send nothing at all before its `MULTI` |
| Take a `MULTI` whose next command has already arrived | It would spare most other libraries, but they would fail whenever the network split a packet |
| Refuse `MULTI` to every writer | Without TLS that is everybody, and redis-py's `pipeline()` of reads would never work |

Spring on Jedis stays open. It reads no reply before `EXEC`, so only refusing its connection would reach it, and at that time it looks like every other Jedis program.

On real processes, a managed revocation was hidden on 0.5.0 with Lettuce 6.1.10 and 5.3.7, and now throws with both. Spring Boot 2.3 then takes that connection to be inside a transaction, and sends its next one with no `MULTI`. With plain writes on, we saw half of that applied, which is their known hazard.

Test: `PlainWriteHazardsTest`.
