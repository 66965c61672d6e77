# Ranges went to a server that could not serve them

## How it showed

Testing models found four cases: a server that named the wrong database, moves while the database was down, a server that advertised another's address,
and one whose links were 200 ms slow, where about 5% of writes failed for as long as that lasted.

## Cause

A server counted as fit if it renewed its lease, had reported no failure of storage, and was heard by its clients at all. A join checked only the name.

## Fix

- A target answers a prefetch only once storage has answered it, and a new server reports trouble until then ([moving-only-to-a-fit-server.md](../moving-only-to-a-fit-server.md)).
- A server is kept waiting while a live lease has its address.
- If the wrong one joined first, the right one waited for ever. Now the leader tells the holder of the address that another asks for it. The holder dials the address, and if another server answers, gives up its lease and stays away for 3 s.
  Checking at every start would have refused hosts that cannot dial their own outer address, and would miss a rightful server that starts later.
- A linked server refuses to advertise `0.0.0.0`, as the command did already.
- A server whose round trips to both the controllers and storage take over 300 ms for about 5 s complains of itself, and is treated like one that its clients cannot reach.
  Storage's alone would not do: a busy or distant store is slow for all, and noise would then pick servers to empty.

## Tests

`FitTargetTest`, and `OperatorOrdersTest.aServerThatAdvertisesTheAddressOfAnotherGetsNoLease` and `aServerThatRestartsIsNotKeptOutByOneThatAdvertisesItsAddress`, and `LinkedBuilderTest`.

## Cost

Each move begins with a read of storage.

## What is left

A server that cannot dial the address that it wrongly advertises does not give way. A server that is slow only to its clients keeps its ranges.
