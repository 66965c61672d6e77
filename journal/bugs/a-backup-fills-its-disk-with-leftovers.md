# A backup filled its disk with its own leftovers

Found by a model that tested the operator's tools. After one failure on a full disk, every later run failed too, though room had been made.

**Cause.** Layers that no draft names were deleted only when a backup had succeeded, and each attempt wrote new ones.

**Fix.** Each attempt deletes them before it writes anything.

**Test.** `PartCopierTest.eachAttemptFirstDeletesTheLayersThatNoDraftNames`.
