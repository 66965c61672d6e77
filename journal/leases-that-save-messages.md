# Lease a key only where that saves messages

[The last section](#what-ships) describes what ships. The others describe the tree of 03daedd8, which was never released.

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

## What ships

We counted the messages before porting the rule above. In `Fleet`, 300 clients read one key beside their other queries. It was quiet at first, and was then rewritten for 4 s. One seed:

| Reads a second in each client; ms between writes | No copies: messages a query | Before | After the first two changes below | After all three |
|---|---|---|---|---|
| 1; 50 | 4.67 | 5.16 | 5.00 | |
| 1; 500 | 4.20 | 5.01 | 4.51 | |
| 4; 50 | 3.11 | 4.13 | 3.42 | |
| 4; 200 | 2.92 | 3.95 | 3.54 | 3.30 |
| 4; 1,000 | 2.89 | 2.98 | 3.07 | |
| 12; 50 | 2.43 | 2.74 | 2.64 | |
| 12; 200 | 2.39 | 2.39 | 2.66 | 2.49 |
| 48; 50 | 2.11 | 2.12 | 2.15 | |
| 48; 200 | 2.08 | 0.63 | 0.71 | 0.70 |

In the other rows the key is too seldom read, or too seldom or too often written, for the third change to matter. The waste had three sources:

| Source | Change |
|---|---|
| Reads per version were a moving mean, so each client was recalled five to eight times | A recall lowers the figure at once, to the reads of the recalled version |
| A client sent a ping for each query that stayed at home, which could use up all that its leases saved | One for each two |
| The owner offered every version that lasted 100 ms to the whole crowd | After a version that lasted under 500 ms, it waits that long |

With four reads a second and a write each 200 ms, recalls fell from 2,187 to 642. The worst excess over no copies fell from 35% to 13%. Most of the rest is the one recall that ends a quiet time, whose savings these 4 s leave out.
Four rows got 1 to 11% worse, where a lease just pays and an unlucky version now ends it.

**Only the third change ships.** The first two (9a7e72c8) [cost messages on quiet links](leases-on-quiet-links.md), and no run on real processes had shown their gain. The third has not been counted by itself, so the worst excess lies somewhere up to 35%.

So we did not port `RewrittenKeys`. It bounds the excess at 20%, needs two tables at the owner, and makes a busy client ask five times after each write, which is just when a hot key's owner is swamped.

A key with 32 holders or more does get a table of its own. A lease's id now has the upper half of its key's position, for 8 bytes more, so a move recalls only its own range.
At 64,000 ranges that is a sixteenth as many leases, by arithmetic.
