# A read in steps through the gateway, and clients for Python and Node

Status: current.

## The problem

A permission check reads a user's groups, then their groups, then the grants. Java has `snapshot` for that. From Python, a model that tried the product had to walk once, read everything again in a `MULTI`, and compare.
Its median was 4.0 to 5.4 ms, against 0.12 to 0.18 for one SQL query. Since then `MULTI` has been turned off for most users, so even that way was closed.

Redis libraries reconnect and resend by themselves. [Writes](writes-carry-their-conditions.md) taught us that nothing safe can rest on the state of a connection.

## Where the steps' state lives

We reasoned about these, and built only the last.

| Option | For | Against |
|---|---|---|
| The client walks, and then checks all in one command | The gateway needs only a wide read | One more round trip. The function sees torn data before the check, and may loop or throw on it |
| The gateway holds an open Java snapshot for each read | It can pause writes for a read that keeps losing | The read needs one connection and a last message. A client that has left holds memory and pauses until a timer fires |
| A script that runs in the gateway | One round trip | A language, a sandbox, and users' loops on serving threads |
| **A token holds the earlier clauses, and a digest of their answers** | No state, so any step may be resent or go to another gateway | Each step reads the earlier ones again, so the work grows with the square of the steps |

Reading again is cheap where it matters: hot keys and listings are leased in the gateway, and cold ones travel beside the step's own, in the same round trip.

## When something has changed

A plain "start again" would starve a reader of a key that changes within each read. So the reply brings every answer anew, all of one instant. The function runs again on those, with no round trip up to the step at which it stopped.
Each run thus gets one step further, however often values change. A test rewrites all keys before every step, and the read ends in its third run.
Only a function whose *choice of keys* changes every time makes no progress. Java pauses writes for that. These clients fail at their timeout.

The digest covers values as well as versions. Versions never repeat within a cluster, but during a cut-over two steps may reach gateways of different clusters. Hashing runs on a serving thread, so steps are limited to 64 MiB of values.
An absence counts as the same absence, whatever came and went: all that matters is that it is true at the last step.

## Four outcomes on a library that resends

redis-py resends a command when its connection breaks. The write itself is safe, since it names a version. But its second copy is answered `CONFLICT` although the first committed, and "nothing changed" would be false.
So the Python client takes a connection from the pool and sends a write once: no connection means refused, and no reply unknown. node-redis resends nothing, and has separate errors for commands that it never sent.

## What it costs

One run of `bench groups --parts hot --users 2000 --tables 5000 --warm-up 25s --python PROGRAM`, with the cluster, PostgreSQL and the callers on four cores of a busy machine. All 8,056 answers agreed with SQL's.

| From Python, three turns | p50, µs | p99, µs |
|---|---|---|
| `snapshot`, in four round trips or more | 859; 1,019; 852 | 3,844; 4,583; 3,394 |
| One prepared SQL query | 206; 202; 156 | 1,743; 1,797; 827 |

The aim was a median under 1 ms, and one turn missed it. **From Python, SQL is still four to five times quicker.** The same check takes 14 to 22 µs from Java, so we take the rest to be round trips and redis-py, but did not profile it.
A client that remembered what a check asked for last time could send all of it in the first step.

## Left out

The Python client has no asyncio form. Neither client pages through a prefix of over 131,072 keys; `RF.LIST` does.
