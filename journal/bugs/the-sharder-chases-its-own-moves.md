# The sharder chased the load of its own moves

`bench groups` found it. A client had leased 161,000 keys and pages, nearly all under ten tags, and made 10,500 checks for each core-second.
Twenty seconds and 24 moves later it made 460, having lost nearly every lease.

A move ends a range's read leases. Its reads then reach the new owner until the clients have leased them again, while the other ranges' reads stay in the clients.
So the range that had just moved was always the busiest, its server was overloaded, and the sharder moved it again.

| Option | Judgement |
|---|---|
| Relieve only servers with far more than 1,000 operations a second | More clients pass any such bar |
| Leave reads that get a lease out of the load | They are real work, and a crowd on new keys would go unseen |
| Hand the leases over with the range | The cure at the root, but a lease belongs to one link (R3) |
| Wait for four rounds of overload, as [an earlier build did](../a-sharder-that-settles.md) | Taking 15,000 leases again can take longer than that |
| **Move no range twice for its load within two minutes** | The pieces of a split count as new ranges, so a range that becomes too busy is still spread |

`SharderTest` has ten tags whose load fades over ten seconds after each move. Without the fix it counts 56 moves after 100 s, and 75 after 200 s. With it, none follows the first 100 s.

## A second loop

We took that for the whole cause, and the benchmark still fell from 9,700 to 1,500 checks for each core-second between two runs. A trace showed 126,000 recalls with no move, while the ranges fell from 1,035 to 1,026.
The sharder had given each hot tag a range of its own. Leases then made the tags look cold, so it merged them, and a merge's new guard ends the leases (C12). The tags were hot again at once.

A position that was hot now keeps its range for ten minutes, which is about how often a written range gets a new guard anyway. The root is that the sharder cannot see the load that leases take.
Reporting leases by range would let it, and is not built.
