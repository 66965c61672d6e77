# While a storage group was stopped, a broken server kept its ranges

An independent test of 0.4.0 found it on real processes.

## How it showed

With some groups stopped, one cache server lost storage, or its port was closed. A third of the writes to the working groups failed for as long as that lasted.

## Cause

A server watched only the first position that had failed, and the leader took any trouble for trouble with all of storage. So every server was a suspect, none was believed, and none counted as able to take ranges.

## Fix

A server probes each group that has failed it, and its renewals name them in turn. So no message changed. The leader drops a group that a whole turn has left out.
It excuses a group that fails its own probe, or that over two thirds of the servers name. A server with only excused troubles takes ranges.

Two more things kept ranges with the broken server. A range that reached into a stopped group could not move at all, so it is now split there. And moves that waited for the stopped group could fill all 1,024 places, so they are not started.

## Cost

While groups are down, a server and the leader each probe once for every such group, where they probed once in all.

## Tests

`ClosedPortTest`, from `aServerThatHasLostStorageLosesItsRangesWhileOneGroupIsStopped` on. That test was itself wrong: all of its tablets were in the stopped group, so no sound fix could have moved a range.

## What is left

Shares are not evened out while a group is stopped, so a server that works again gets its ranges back only afterwards. A leader that loses all of storage while a group is stopped does not give way.
