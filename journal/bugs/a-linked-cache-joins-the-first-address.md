# A linked cache joined whichever cluster answered first

An independent test of 0.4.0 found it on real processes.

## How it showed

The first of three addresses had gone to another cluster of the same name. A plain client followed the other two. The linked cache joined the stranger, called every stored key absent, and committed writes that the real cluster never got.

## Cause

`join` asked the addresses in turn, and took its controllers and its client's seeds from the first answer. The client's own count of addresses then saw only the stranger's.

## Fix

`join` asks all the addresses, and goes by the cluster that most of them belong to. It fails if two clusters have equally many.

Our first fix counted before it knew the client's options. A review showed that `clusterId` could then not choose a cluster with half of the addresses or fewer. Now it can.

## Cost

`join` now waits up to 5 s for any silent address, and not only for one that comes first. If several clusters answer, the function with the client's options runs twice.

## Test

`LinkedClusterIdIT.itJoinsTheClusterOfMostAddresses`.
