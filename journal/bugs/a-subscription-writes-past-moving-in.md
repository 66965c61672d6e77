# A subscription wrote past the trigger of "Moving in"

Found by a review of the manual.

**Cause.** The trigger that stops writes fired neither in a session with `session_replication_role = replica` nor for a logical subscription. A revocation could then reach the table after its keys had been read, and never reach Rangefence.

**Wrong guess.** The review proposed `enable always` alone. That stops such sessions, but a subscription fires no trigger of a statement for its rows. A trigger for each row would only stall the subscription, while the revocation still commits at the publisher.

**Fix.** The step's command enables the trigger always, and fails on a table that a subscription feeds. Such a table is moved at its publisher.

**Test.** `MovingInIT` runs the manual's commands in both cases.
