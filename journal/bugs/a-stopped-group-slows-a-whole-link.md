# One stopped group had the other groups' writes refused

An independent test of 0.4.0 found it on real processes, in one of three runs.

## How it showed

While one storage group had no majority, a gateway's writes to the other groups were refused with "the server is shedding load".

## Cause

A write that waits for room called its group "out" only after it had itself waited twice with no commit. A gateway's write has too little time for a second wait, so it heard "overloaded". Its client takes that for the whole link, and lowers the link to one write at a time.

## Fix

The group's window remembers its last commit, and that alone chooses the refusal. The write's own two fields are gone.

## Cost

In the first burst after a quiet spell, a write that has only milliseconds to wait hears "unavailable" where "overloaded" would be right.

## Test

`WriteQueuesTest.aWriteWithLittleTimeHearsThatAStoppedGroupIsOut`.
