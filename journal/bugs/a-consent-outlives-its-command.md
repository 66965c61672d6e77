# A consent to lose keys outlived its command

A model that read `recover --without-missing` suspected it, and the simulation showed it.

## How it showed

The operator agrees to give up a group's keys, but placement cannot act, since its questions to the other groups go unanswered. The command is interrupted, or runs out of time.
The operator then finds the disks after all, and starts the first of them. When placement's questions got through, it gave the keys up, and what was left of the group was deleted.

## Cause

`Reconciler` kept the word until the set of groups with a leader changed. One returning node of three makes no leader.

## Fix

The word lapses after 3 s. The command repeats it four times a second for as long as it runs and sees the same loss, so no message changed.
An order that was sent while the word held can still be carried out later.

`LostDisksStoriesTest.aWordThatCouldNotBeCarriedOutLapsesWithItsCommand` shows it.
