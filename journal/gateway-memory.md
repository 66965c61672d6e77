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
| Large values [take turns](#a-burst-of-values-that-nobody-has-seen) | A small answer waits behind them on the shared link to the server |

The links between nodes have `Backlog`, which bounds unsent bytes. The gateway must also count commands, transactions and replies that wait for their turn, and must know
a reply's size before it commits a transaction. So it shares only the rule, `FairShare`.

## What went wrong

A first version let any waiting read take freed memory. A unit test showed a pipeline's later reads taking the room that its first needed, and their replies cannot leave before
that one's. A connection's reads now get memory in their order.

Bounding memory did not protect the small reader. It got no error, but waited 1.8 s behind gigabytes that the gateway fetched only to drop. Hence the memory of sizes, by which the gateway at first also fetched large values 32 MiB at a time.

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

## A burst of values that nobody has seen

One burst still hurt others for up to 2 s, if it was of large values that the thread had not seen, or came in transactions. All of it was asked for before the first size was known.

| Option | Verdict |
|---|---|
| A second link for large values | The gateway cannot tell which reads belong on it. Only the server knows a size |
| The server lets small answers overtake | It would hold every large key that was asked for, 3 TB here, and send them long after their readers had gone |
| The server answers with the length, and the client asks again in its own time | **Built** (`LargeValues`). It serves transactions and Java clients too, and a read that has ended costs nothing more. A value of 1 MiB or more pays a round trip |

That took three steps, since each cure showed the next cause. This is the 50 KB reader's longest wait, on a fresh gateway with two threads and an 8 GB heap:

| The 200 stall in | Before | Values take turns | And a read gets its memory on hearing a length | And values leave in pieces |
|---|---|---|---|---|
| 20 `GET` | 1.8 s, 2 errors | 0.5 s | 210, 112 ms | 105, 85 ms |
| An `MGET` of 1,024 | 2.0 s, 1 error | 1.5 s | 0.6 s; 3.1 s, 1 error | 214, 30 ms |
| A transaction that reads 128 MiB | 1.8 s, 1 error | 1.4 s | 1.1, 0.6 s | 31, 36 ms |

We had blamed the link alone. The profile then showed the gateway's own thread, which copied up to 1.5 GB out of its copies into fresh native memory in one turn. Now a reply refers to
such a value, and 256 KiB are copied whenever the socket has room.

The reader of 16 MiB still competes with the 200 for memory. In the first row it got one `UNAVAILABLE` in each run, before they were cut off.
