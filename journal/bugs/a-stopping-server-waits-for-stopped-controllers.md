# A stopping server waited for stopped controllers

## How it showed

A model that used the product as an operator stopped all nodes at once, and the cache servers hung for 30 s. Another found that a linked server with no `store(...)` broke an invariant on a PostgreSQL cluster.

## Cause

A server waited to hand over its ranges, which only a controller can take. And one with no database did not expect a ruling on it.

## Fix

`Departure` gives up after 5 s without a renewal, or 1 s once the lease has lapsed, or 5 s after the last range was released. The server with no store stops, and names the setting.

## Tests

`OperatorOrdersTest.aServerThatIsStoppedWithTheControllersDoesNotWaitLongForThem`, and the real case of the missing store.
