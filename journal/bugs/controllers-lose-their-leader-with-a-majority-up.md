# The controllers lost their leader with a majority up

## How it showed

A model that tested changes of membership found two ways. A controller that was paused while two were added never voted for those, so three of five elected nobody.
And removing a live controller while another was dead left one of two.

## Cause

JRaft ignores a pre-vote from a peer that its own log does not name, and changes members without looking at their health.

## Fix

A voter with no leader grants a pre-vote to an unknown candidate whose log goes beyond what it knows to be committed. A removed member's log does not, and the real vote compares the logs as before.
A removal waits until most of those who would remain answer, and fails with that reason at its timeout.

## Tests

`ReplicationTest.aVoterThatMissedTheAdditionOfTwoOthersVotesForThem`, `withOneOfThreeDeadOnlyThatOneCanBeDoneWithout`, and `OperatorOrdersTest.aControllerIsNotRemovedIfThatEndsTheMajority`.
