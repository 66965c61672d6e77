# Ranges went to a server that could not serve them

## How it showed

Testing models found four cases: a server that named the wrong database, moves while the database was down, a server that advertised another's address,
and one whose links were 200 ms slow, where about 5% of writes failed for as long as that lasted.

## Cause

A server counted as fit if it renewed its lease, had reported no failure of storage, and was heard by its clients at all. A join checked only the name.

## Fix

- A target answers a prefetch only once storage has answered it, and a new server reports trouble until then ([moving-only-to-a-fit-server.md](moving-only-to-a-fit-server.md)).
- A server is kept waiting while a live lease has its address.
- A server whose round trips to both the controllers and storage take over 300 ms for about 5 s complains of itself, and is treated like one that its clients cannot reach.
  Storage's alone would not do: a busy or distant store is slow for all, and noise would then pick servers to empty.

## Tests

`FitTargetTest`, and `OperatorOrdersTest.aServerThatAdvertisesTheAddressOfAnotherGetsNoLease`.

## Cost

Each move begins with a read of storage.

## What is left

If the server with the wrong address joins first, it is the right one that waits. A server that is slow only to its clients keeps its ranges.
