# One protocol for blocking Python and asyncio

## The problem

The manual told services on asyncio to run each check in a thread. And in both libraries a caller could tell a misspelled key from an outage only by an error's text, so it could not choose between failing a request and retrying it.

## The options

| Option | Why not, or why |
|---|---|
| A second copy of the client with `await` in it | The rules of snapshots would be written twice, and the copies that came next would have been too |
| Generating the blocking client from the other | It needs a build step, and the two differ in just the hard part: signals there, cancellation here |
| The blocking client on a hidden event loop | It costs a thread switch for each call, and does not survive a fork |
| **Generators that yield commands** | Chosen. `_protocol.py` has no socket, and each client has a loop of ten lines that runs one |

The calls' signatures are written twice, since a type checker needs that. A test compares them.

## Cancellation

redis-py's pool takes a connection back in a `finally`, and counts on having closed it first. We kept the blocking client's opposite rule: a connection is lost unless a whole reply has been read.
The test cancels each kind of call at each of its waits, and then again at every wait of its cleaning up, with a pool of one connection. The next calls must get their own replies.

Reads that a snapshot gathers share a step. There is no task of ours that sends it: whichever caller gets the lock asks for all who wait, and if it is cancelled the next one does.

## Reasons

The first word of the gateway's errors could not carry the reason. `REFUSED` says what became of a write, and covers both a key of 5,000 bytes and an owner that is out. Programs already match on that word, so the reason went to the end, and only where the first word misleads.
