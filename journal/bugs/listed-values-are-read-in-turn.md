# The gateway read listed values in turn

An independent test of [the bound on the gateway's heap](long-prefixes-fill-the-gateways-heap.md) found it. An `RF.READ` with 40,000 listed values timed out at a round trip of 40 ms, where 0.4.0 answered.

## Cause

That fix had the gateway read the values itself, and a step of a snapshot took 1,024 keys at most. It sent those steps one after another.

## Fix

A step may now have as many keys as its snapshot, as listings with values and reruns always could. The gateway follows all listings to their ends, takes room for all their keys at once, and reads the values in one step.
One long listing thus takes a round trip for each page and one more, where 0.4.0 took two for each page.

Sending the steps side by side was the other way. But the client would then take one read that is too large for many that crowd each other, and tell its caller to try again.

## Tests

`ExactReadsTest.allListedValuesComeInOneRoundTrip`, and `WideReadsTest.oneStepMayHaveThousandsOfKeysWithinTheLimitOnBytes`. `HeapTest` and `CrowdedGatewayIT` still hold the bound.
