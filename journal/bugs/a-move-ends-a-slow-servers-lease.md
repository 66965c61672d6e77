# A routine move ended the lease of a slow server

## How it showed

An independent test killed a third of the cache servers while the others were short of CPU. Twice a survivor lost its lease, and with it all of its entries, because a sharder had asked for one of its ranges.

## Cause

`Mover` stopped renewing any owner that had not released a range after 5 s. A release takes up to eight turns of each loop, so turns of under a second are enough for that.

## Fix

The 5 s start again whenever the owner releases another range or reports lag. They run out only for an owner that seems stuck, or that is already unfit.

We considered calling the move off. That needs a new message, and a way back from a half-ended tenure, which the models would have to cover.
It would gain nothing: a loop that turns does finish the release, and one that does not serves nothing either way.

## Tests

`PaceTest.aServerThatIsSlowToReleaseKeepsItsLease`, and beside it `aRangeThatIsNeverReleasedIsBackWithinThirtySeconds`.

## What is left

An owner that keeps a range for 20 s still loses its lease, whatever it reports. The range takes no writes during the release, and it must be back within 30 s.
