# The gateway's fixes did harm of their own

Found by a model that read the marks and the resends on the day they landed. Each is shown by a held test, not on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `EXEC` committed over its own broken watch | A rival's equal, unanswered transaction was taken for its first attempt, whose versions replaced the watched ones | Both must hold | `LostRepliesTest.aRivalsUnanswered...` |
| A resend deleted a later write | A delete of nothing was left out of the first attempt's effect | Every named key is guarded | `LostRepliesTest.aResendDeletesNoKey...` |
| Spring's repeated pipelines got `UNKNOWN` with no fault | Each has its own connection, and any close counted | A young connection that ends within 250 ms of its last write is taken to be done. A break just then is missed | `LostRepliesTest.aPipelineOnAConnection...` |
| A Lettuce connection failed for good | It never ends a transaction whose `MULTI` got an error | `MULTI` goes on unmarked until a beat commits | `ReconnectTest.butAMultiGoesOn...` |
| A `DEL` of many keys starved | It retried until no key came or went | After one lost race it deletes blindly, which may break a watch of an absence | `TransactionsTest.keysThatComeAndGo...` |

A first transaction also took on more watches than a batch can check, and now waits for them to end. That has no test.

Another model saw that a `DEL` of a key with no value does not stop a first grant that is on its way, as Java's delete does. Redis requires that it write nothing, so the manual says to overwrite.
