# Lease a key only where that saves messages

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: arithmetic, and a held story that counts the recalls.

## The problem

When much-read keys were rewritten, clients with no copies had a seventh of the default's query p99, or less, in four of six runs. Each write cost every holder a recall
and an acknowledgement, though most had not read the key again since their grant. The owner leased to whoever asked, and unasked to all who read a key that was hot across the fleet.

A recall also cost the square of its holders. All rows of one key lay on one probe chain, under the lock that grants take. With 600 holders, marking and removing
each row passed up to 360,000 slots in all.

## Options

| | Judgement |
|---|---|
| No lease until a key has been quiet for some time | No one time fits. A client that reads a key 500 times a second gains from a lease of 20 ms, and one that reads it once a second loses on one of 500 ms |
| The client decides | It sees a write only when it is recalled or asks again, so every client pays to learn what the owner knows |
| Estimate each client's rate and each key's | Two estimators, which lag when a spell of writes begins |
| **Count a client's asks for the present version** | The rule for renting skis: pay for each read until that has cost several recalls, then lease |

A recall with its acknowledgement costs one exchange, as a read does. The lease comes with the fifth ask. So at worst it adds a fifth to what no copies would cost, and at best a busy client
pays four small exchanges more for each write. With the third ask the worst case would be a third.

The rule starts at a key's second write within 10 s (R6). Starting at the first would make every newly created hot key cost each client five exchanges instead of one.
Nothing can spare the first recall of a key that had been quiet.

A key with eight holders or more gets a table of its own, placed by holder. A map of objects would have been shorter, but with hundreds of clients most leases are on such keys.
