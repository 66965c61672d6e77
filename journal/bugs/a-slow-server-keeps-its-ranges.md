# One slow cache server kept its ranges

## How it showed

In an independent test with 24 cache servers, one of them failed 12% of all queries until the load was cut, and gained ranges meanwhile.
On one machine, with one server of five under a CPU quota, 37% of the queries failed for as long as we watched, and it went from 205 ranges to 230.

## Cause

It answered within a second, so no client complained of it. Clients held their reads back instead, and failed them.
It therefore reported few operations a second, and the sharder took it for underused.

## Fix

Each load report has the time that messages wait for the server's slowest loop (`Lag`). `Pace` cuts the allowance of a server that is far later than most others, and raises it again in small steps (L14).
The sharder gives no busy range to a server with lag. [The design](../ranges-go-where-there-is-room.md) has the options and the numbers.

## Tests

`SlowServerTest` loads a simulated cluster with one server that is 4, 6 or 10 times slower. `PaceTest` has the steps, a change of leader, and the cases in which nothing may move.

## What is left

A server that loses its lease and joins again starts without an allowance, and is found slow anew. A range that alone has more than a server's mean load stays on the slow server.
