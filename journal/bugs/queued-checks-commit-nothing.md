# A queue of conditional batches committed almost nothing

An independent test of 0.4.0 found it on real processes.

## How it showed

Eight clients offered 200 batches a second that shared one key, and whose checks had to ask storage. One writer alone commits over 20 a second. Together they committed 5 to 10 in 40 s.

## Cause

Claims are granted in order, and a write is refused a second after it arrived. In a standing queue, each write got its claim when the one before it timed out, with only the gap between their arrivals left. It asked storage, and timed out before the answer.

## Fix

A write that gets its claim and must ask storage starts its second again. If it has already spent three quarters of the time that its client gave it, it is refused at once, and the claim goes to a younger one.

The first half alone was the proposed fix. By our reasoning it leaves the same collapse for clients whose deadline is under a second, such as a gateway's.

## Cost

A write that has waited that long is refused, though its check might have been quick enough. The refusal is certain, and the client sends it again if it has time.

## Test

`WriteQueuesTest.aStandingQueueOfBatchesWhoseChecksAskStorageGoesOnCommitting`, with four deadlines. Two of them committed nothing without the fix.
