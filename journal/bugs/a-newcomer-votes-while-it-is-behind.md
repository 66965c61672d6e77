# A new replica replaced a voter while it was still behind

Found by a review of the code, and then shown with JRaft and real files.

A newcomer that goes on with its copy after a change of leader borrows the former leader's snapshot, which may be older than the one on offer.
It answered the offer with success, so the leader took it for level and swapped its vote for a sound voter's. Writes then needed both other voters until it had caught up.

A newcomer now says that it is still behind. The leader lets JRaft's change run out and begins it again, since only then does JRaft probe backwards from the end of its log.
A plain failure would have had JRaft offer the same snapshot again, and the whole copy would have been repeated. A leader of 0.4.0 does just that.

The cost is about two seconds in such a copy. A newcomer may still lack 256 entries when it gets its vote, which misled our first test: its whole log was shorter than that.

Test: `SnapshotTest.aNewcomerThatBorrowedAnOlderSnapshotGetsNoVoteWhileItIsBehind`.
