# Pages of a tag with many deleted keys wait for a dead owner

Found by a model that read the code. Not fixed. It costs time, and no answer is wrong.

While an owner is down, two pages are proven to be of one instant by their tag's highest tombstone. Storage looks through at most 16,384 for that, and otherwise gives no stamp. Such a snapshot then waits for the takeover.

A higher limit only moves the edge, and lengthens each listing. A cure needs the highest tombstone of each tag to be stored, which changes the format of both stores and adds a row to each delete.

`SnapshotStoriesTest.aDeadOwnersPagesOfATagWithManyDeletedKeysAreASnapshotLongBeforeItsLeaseEnds` shows it, and is expected to fail.
