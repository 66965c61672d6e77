# The gateway's fixes did harm of their own

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that read the marks and the resends on the day they landed. Each is shown by a held test, and has a script that passes on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `EXEC` committed over its own broken watch | A rival's equal, unanswered transaction was taken for its first attempt, whose versions replaced the watched ones | Both must hold | `LostRepliesTest.aRivalsUnanswered...` |
| A resend deleted a later write | A delete of nothing was left out of the first attempt's effect | Every named key is guarded | `LostRepliesTest.aResendDeletesNoKey...` |
| Spring's repeated pipelines got `UNKNOWN` with no fault | Each has its own connection, and any close counted | A young connection that ends within 250 ms of its last write is taken to be done. A break just then is missed | `LostRepliesTest.aPipelineOnAConnection...` |
| A Lettuce connection failed for good | It never ends a transaction whose `MULTI` got an error | `MULTI` goes on unmarked until a beat commits | `ReconnectTest.butAMultiGoesOn...` |
| A `DEL` of many keys starved | It retried until no key came or went | It deletes blindly again ([why](a-del-stops-no-first-grant.md)) | `TransactionsTest.keysThatComeAndGo...` |

## More watches than a batch can check

Thirty-two new Lettuce connections each watched a prefix, or 50 keys, under one tag. Each took on the others' watches, passed a batch's limits, and waited for the others to end: 28 of 64 transactions were refused on real processes.

| Option | Verdict |
|---|---|
| Check the surplus just before the commit | A revocation fits in between (`BUG_CHECK_BEFORE_COMMIT` in `model/marks.pml`) |
| Check a listing of the whole tag instead | Misses keys whose tag is not at their start, and absences that came and went |
| Remove a connection's mark when its `EXEC` arrives | A library that sends the transaction again elsewhere would then be unguarded |
| **Look for marks before making one's own** | Chosen. A later mark cannot be that of an earlier connection, so the oldest watcher waits for nobody, and the rest follow |

The listing moves from the first `EXEC` to the first `WATCH`. A connection is still refused once if older ones keep that many watches open for a second.
Test: `ReconnectTest.newConnectionsWithManyWatches...`, and one after it that is expected to fail.

## While the marks' storage group is down

With one of two groups down, 2 of 8 callers could not write a key of the healthy one on a new connection. We left that as it is.

| Option | Verdict |
|---|---|
| Write if the marks cannot be read | Applies half of a `MULTI` (`BUG_UNREADABLE_MEANS_NONE`), just when connections are likeliest to break. That is worse than a refusal |
| Keep the mark beside the data | A `MULTI` is answered before it names a key |
| Keep copies under several tags | No tag is sure to be in another group, and each copy beats five times a second |

Test: `ReconnectTest.whileMarksCannotBeRead...`, and one after it that is expected to fail.

## Marks in backups

`backup` and `export --without-missing` read a view of storage, and so passed the client's filter. A restored mark would have refused its caller's writes for minutes. The view now leaves marks out.
Test: `BackupChaosTest.aViewLeavesOutTheMarksOfGateways`.

## A test that passed for the wrong reason

A watch seemed to count three minutes after its connection had closed, though its mark lasts for one. The test's gateway kept its timers on the connection's `EmbeddedChannel`, which cancels them when it closes, so the mark was never removed.
The timers now have a loop of their own, and the test is expected to fail again.

## Found by a model that ran stock clients

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resent write that had committed got `REFUSED` | Marks stop a command just when it may be a resend, even by the watch that its own commit broke | `UNKNOWN`, unless its client resends nothing ([at first too narrow](a-large-transaction-passes-for-new.md)) | `ReconnectTest.aTransactionThatCommitted...`, `norIsAWriteBeside...` |
| One exception in a Spring `SessionCallback` stopped the application's writes for a minute | Spring closes inside `MULTI`, and every connection that had not yet written was suspected | A connection looks for marks at its handshake, and later ones do not count. A mark narrows to the tag of its queued writes when its connection ends | `ReconnectTest.aMultiThatWasLeftOpen...` |

New connections are still stopped under that tag, or under all if no write was queued: Spring's close looks like a proxy's. The narrowing gives up the rest of a `MULTI` that goes on under a second tag, which could never have committed.
No server can do better: `MULTI`, a close, and a write on a new connection is all that it sees of Spring's exception, and also of a Lettuce that was cut off and goes on slowly.
`norAnyOtherWriteOnceItsClientHasClosedIt` wants that write applied, and `theRestOfAMultiIsRefusedHoweverSlowlyItComes` wants it stopped.

A job that begins with a pipelined `SET state running`, ends with `SET state done`, and leaves without `QUIT` gets `UNKNOWN` in every second run. That is [mended for ioredis](a-large-resent-pipeline-passes-for-new.md), and open for others (`LostRepliesTest.whateverItsLibrary`).
Letting the first write run over the job's own later one would let a resent grant undo the client's own revocation for a moment, or for good. Requiring the whole resend would miss Lettuce's, which lacks the commands that have timed out.
