# A reader could end a gateway for want of memory

Two independent tests found three ways, on a gateway of 1.5 GB. A review of the code found the rest.

| What ended it | Cause | Fix |
|---|---|---|
| 64 callers listed 20,000 keys of 1,000 bytes | A page counted as packed, without its prefix. `RF.READ` unpacked each page on arrival, and asked for memory only once the reply was built | Pages stay packed. `ReadRoom` takes their unpacked size before the reply is built. A read that could never fit ends at once |
| One `RF.READ` with 1,024 `VALUES` clauses | The Java client unpacked a million keys, and then counted them | It counts the packed rows first, and counts the keys' bytes against `readMemoryBytes` |
| 1,360 idle connections that had each watched 16,000 keys | Emptied collections kept their arrays | A transaction makes new ones. The queues of commands and replies shrink when they run empty |
| By reading: many `RF.LIST` in one transaction | As in the first row | The same `ReadRoom`. It also holds a transaction's values while its watches are read |
| By reading: many `RF.STEP` with long tokens | A clause takes 4 bytes in a token, and about 100 on the heap | Clauses count while they are read |

`Listing.next()` and `digest()` also kept the page unpacked, and no longer do. `Listing` has `size()` and `keyBytes()`, so that the gateway can ask before it unpacks.

Charging each page's unpacked size on arrival was the other design. By reasoning, 64 callers would each hold a part and refuse each other, for memory that none of them uses yet.

## Cost

In the Java client, a listing with values now needs room in `readMemoryBytes` for its keys too, and is `TOO_LARGE` otherwise. A reply's keys count about 70 bytes more each while it is built.
A listing that needs both its keys and its digest is unpacked twice.

## Tests

`HeapTest` measures what the gateway allocates and keeps. `WideReadsTest` has the client's part.

These fixes were not enough: [listings under long prefixes](long-prefixes-fill-the-gateways-heap.md) still ended a gateway.
