# A forgotten move needs a recovery

`WitnessTest.aForgottenMoveThatOnlyItsCutOffTargetHeardOfIsOutlasted` once required the controllers to go on by themselves, and was changed to expect `recover`. We checked whether that hid a regression. It did not.

The story rolls every controller back past a committed move, whose target serves on storage's word. Storage then has a token above the last one that the controllers know, and I4 says to halt.
They used to go on only because a token that was one ahead passed for the reserved token, which made versions repeat and [is gone](bugs/two-writes-get-one-version.md).

The test still requires that the target has stopped before anybody else writes. A plain crash forgets nothing that was committed, and `aMoveThatWasFencedAndNeverRecordedHaltsNobodyAndEndsNoLease` shows that it needs no operator.
