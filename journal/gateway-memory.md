# Stalled clients and the gateway's memory

## The problem

Each thread had its own limit, and a client kept what it held for as long as it liked. We opened 200 connections that each asked for 16 MiB values, or sent all but the
end of one, and then did nothing. Beside them one client read 50 KB values and another a 16 MiB value. The second was refused until the 200 left: 1,802 and 2,109 times in ten seconds.

Reading the code showed more. Values were charged only once a whole reply had been gathered. Each thread's client could gather a quarter of the heap for transactions.
And the small amounts that are never refused had no sum: 10,000 connections could each queue 800 KB.

## What we built

| Piece | Why |
|---|---|
| One pool for the process, with a fair share for each connection as well as each user | Most gateways have one user. The share turns down large holders first, so small reads still fit |
| Values are charged as they arrive | A read that does not fit keeps only its sizes |
| Such a read waits, and reads again | An error at once would punish healthy readers for the half second that it takes to find the stalled |
| A stalled client loses its memory | A command or transaction fails and the connection stays. Unread replies cannot be taken back, so that connection is closed |
| Large values are fetched 32 MiB at a time | A small answer waits behind them on the shared link to the server |

The links between nodes have `Backlog`, which bounds unsent bytes. The gateway must also count commands, transactions and replies that wait for their turn, and must know
a reply's size before it commits a transaction. So it shares only the rule, `FairShare`.

## What went wrong

A first version let any waiting read take freed memory. A unit test showed a pipeline's later reads taking the room that its first needed, and their replies cannot leave before
that one's. A connection's reads now get memory in their order.

Bounding memory did not protect the small reader. It got no error, but waited 1.8 s behind gigabytes that the gateway fetched only to drop. Hence the memory of sizes.

## Results

The same test, with a 2 GB heap and two threads, on an 8-core virtual machine. One run each.

| The 200 stall in | Before: errors of the 50 KB and 16 MiB readers | After | After: the 50 KB reader's longest wait |
|---|---|---|---|
| 20 `GET` of values seen lately | | 0, 0 | 71 ms |
| An `MGET` of 1,024 of those | | 0, 0 | 59 ms |
| 20 `GET` of values not seen | 3, 1,804 | 1, 2 | 1.9 s |
| An `MGET` of 1,024 of those | 2, 2 | 62, over 40 | 1.4 s |
| A transaction that reads 128 MiB | 1, 1 | 0, 0 | 1.7 s |
| A `SET` of 16 MiB | 5, 2,109 | 0, 0 | 95 ms |

**One burst still hurts others for up to 2 s**, if it is of large values that the thread has not seen, or comes in transactions. All of it is asked for before the first size is known.
The fourth row has more errors because the client now refuses at once on a link that is far behind. The cure is a server that sends a large value's size first, or
lets small answers overtake. We built neither.
