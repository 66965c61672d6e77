# `recover --without-missing` gave up groups that were only between leaders

Found by a model that tested the operator's tools.

**How it showed.** Three of nine storage nodes were gone for good. Two others restarted 23 s into `recover --without-missing --yes`, and it deleted two thirds of the keys in place of one.

**Cause.** One timer served all doubts, and the groups that were really gone kept it running. After 25 s, whatever was unowned at that instant was given up.
The consent also stayed in force. If it was given while no group had a leader, the first group to return inherited every position.

**Fix.** The 25 s start again whenever more is missing or in doubt. Placement forgets a consent when the set of groups that answer changes, and the command then gives it anew if it still applies.

**Tests.** `StandstillTest` and `LostDisksStoriesTest.aWordGivenWhileAllWereDownDoesNotMakeTheFirstToReturnTheHeirOfAll`.
