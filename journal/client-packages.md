# Packages for the client's parts

Status: current.

## The problem

The client was one package of 89 files, in which every class could reach every other. `Connection` (632 lines) kept calls, judged whether its server was alive, and counted recalls. `Router` (493) followed the map, followed the cluster, and chose servers. The read path was about to be rebuilt, and several changes would have met in those two files.

## The options

| Option | Verdict |
|---|---|
| A Maven module for each part | It would enforce an order among them, but the parts call each other in both directions today. Applications would get more jars |
| An interface for each part, and then the move | The right end, but it changes behaviour and hides the move from `git log --follow` |
| Packages that the module does not export, with only the members public that another package uses (kept) | No behaviour changes, and each `public` now marks a real crossing |

A small program on the compiler's tree API listed each member that is used across the new borders, and made just those public. Two members of the exported types had to follow: `LentValue.lend` and the constructor of `UnknownOutcomeException`. A stand-in for the client needs both anyway.
`SteppedRead` and `Blocking` stay beside the public types, since they implement those types and use their package-private parts.

## What the borders show

`Operation` has public fields that only flow control reads, so `operations` depends on `reads`. `Connection` holds the read that is still gathering keys, so `links` does too. Both should go when the read path is rebuilt.

## What broke

Only tests that name a class in a string: the planted bugs, and the test of class initializers.
