# Listings under long prefixes still ended a gateway

An independent test of [the first fixes](reads-filled-the-gateways-heap.md) found it. With 200 connections and 8,000 keys under a prefix of 4 KB, `RF.READ VALUES` or `RF.WATCH` ended a gateway of 1.5 GB within 10 s.
It also found that those fixes refused a lone `RF.READ VALUES` of 20,000 keys of 1 KB, which 0.4.0 answered.

| Cause | Fix |
|---|---|
| A request to a server kept all its queries until its last answer, and each query kept its result. Callers that list the same page share one request. So one reply had each of 200 callers unpack that page, and all 200 copies stayed reachable, even those of refused reads | `Want` lets go of its query as soon as that has ended or has its answer |
| `RF.WATCH` and a lone `RF.LIST` unpacked their page, and then asked for memory | They ask first |
| For `VALUES`, the Java client unpacked the keys, and checked them only against that one read's limit | The gateway lists the pages packed, takes room from its own pool, and only then unpacks them and reads the values |
| That limit was an eighth of the heap divided among the threads, hence the needless refusals | The same fix. The pool is the one that the reply must fit anyway |
| In any Java client, neither such keys nor the answers of steps that wait for their turns counted across snapshots | `SnapshotMemory` bounds them together |

The first cause was the one that nobody had named. The earlier test measured allocation against a stand-in for the client, and so could not see what the real client keeps.
Our first version still kept one query for each request, in a field that only served to count queries. The new test showed that.

Giving the Java client a larger limit for keys was the other design. It would have been a second budget beside the pool, and either too small for the largest reply or too large for the heap.

## Cost

- The gateway reads listed values 1,024 at a time, one part after another. Several `VALUES` clauses with more keys than that took one round trip before, and [do so again](listed-values-are-read-in-turn.md).
- While a read starts again, its listed keys count twice, since the new run begins with the old one's keys.
- Java snapshots that together pass `readMemoryBytes` now fail as `OVERLOADED`.

A query that fails is still kept by its unanswered requests, until they are answered or purged.

## Tests

`CrowdedGatewayIT` has 64 callers make each of 16 kinds of read, leased and not, at a real gateway of 384 MB, and requires that a lone caller is answered. `HeapTest` and `WideReadsTest` hold each cause.
