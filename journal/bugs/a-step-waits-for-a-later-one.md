# A snapshot's step waited for a later one, and a page counted again and again

An independent test found both. They came with [the fixes for wide reads](wide-reads-in-the-java-client.md) and [for the gateway's heap](reads-filled-the-gateways-heap.md), and were never released.

## The wait

A function read two keys, and prefetched a third that it never used, from a locked table. It took its whole timeout of 5 s, where 0.4.0 took 50 ms. Steps that began together were proven together, and so waited for the slowest.

A step now waits 1 ms at most for later ones, and is then proven with those that have their answers. The time decides only how many steps share a proof.
We did not try no wait at all. By reasoning, the answers of one frame would then be proven one by one, each with a review of the whole set.

## The page

One page of 86 KB that a snapshot asked for 2,000 times, with values, failed as too large. Each time its keys were unpacked and counted anew. The listings of one page now share their keys, which count once.

Tests: `WideReadsTest`.
