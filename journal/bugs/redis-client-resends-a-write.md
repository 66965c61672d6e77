# A Redis client's resent `SET` can undo a revocation

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model's review, which set the README's "no write is applied twice" beside the gateway's warning. It is fixed only where it can be recognised.

Lettuce and ioredis send a command again when its connection breaks before the reply. If the first was applied, and somebody revoked in between, the second brings the grant back.

## What can be recognised

If the gateway sees a connection break while a write of it is running, it knows that the client has no answer. It remembers that write's hash, host and user for a minute, up to 10,000 of them.
The same write then gets `UNKNOWN` once, and is not applied. A deliberate repeat that is taken for it only gets an error.

A model that tested this found that it covered neither transactions nor an ordinary close, which looks like the half-close of a script that waits for its replies.
Such a script ends its input at once. So the end of the input counts as a break if it comes 20 ms or more after the last command. Counting every one would fail a script that is run twice.

## Why the rest has no fix

Take two histories. In both, a client sends `SET acl editor`, the gateway commits it and hands `+OK` to the network, and the connection ends. Another client revokes. A new connection sends `SET acl editor`.

1. The reply was lost, and the library sent the command again. The write must not be applied.
2. The reply arrived, the program ended, and a person granted the access anew. The write must be applied.

The gateway receives the same bytes at the same times in both, since the Redis protocol numbers no command and acknowledges no reply. TCP's acknowledgement does not help: it comes from a proxy or a kernel, and not from the library.
Nor does the way in which the connection ends, since Jedis resets it on every close. So any server gets one of the two wrong, and refusing the second would make it impossible to set a key back to an earlier value.
A crash of the gateway is the same, with less to go by.

`RF.CAS` carries what is missing, a version, and is applied once at most.

Tests: `RestartTest.aWriteThatIsSentAgainAfterItsConnectionBrokeUndoesNoRevocation`, and `norDoesOneWhoseReplyWasLostOnItsWay`, which is expected to fail.

## A second look

The argument shows that no server is right in both histories. It does not show that a wrong answer must be given: in the second, an error is allowed, and one error is enough, since the person then repeats the write.
And both histories agree unless the key has changed in between. So a gateway now keeps a library's last 16 writes when its connection ends, each with the version that it left. A new connection that begins with one runs it on condition of that version.

A resend comes first on its connection, and brings all that followed it at once. So a write that was not the last command counts only with another behind it, and a transaction only if it came in one piece.
That last rule keeps Spring out, which opens a connection for each transaction and would have hidden the error of an honest "revoke, grant, revoke". Jedis and `redis-cli` resend nothing, and are left alone.
A lost null is covered too: the transaction would have come again without its watch.

A model that tested the clients found that the 20 ms counted from the last command of any kind, so a busy connection never had a break, and that queued writes were not noted. Libraries do not half-close, so every end of their input now counts, for the queue too.

Still open: a resend to another gateway, after a restart, or while the old connection seems open. The first two would need a second commit before every write. The last is what two connections of one pool do all day.

Tests: `LostRepliesTest`, where these are expected to fail. On real processes, Lettuce and ioredis behind a proxy that swallowed a reply undid the revocation on 0.3.0, and now get `UNKNOWN`.

## A first grant

The Java client's absences now have versions that never hold again. `RF.GET` cannot simply give them: it promises `0`, and recorders that we have seen test for it. Remembering what each caller last read would refuse honest writes in a pool.
So `RF.GET key EXACT` gives it, the manual's recipe uses that, and `RF.CAS key 0` stays what `SETNX` is. Test: `GatewayTransactionsIT.aLateFirstGrantUndoesNoRevocationByDelete`.

## A pipeline whose first write changed nothing

Found by a model that tested the clients. ioredis resent `SETNX x v; SET acl editor`, and the grant undid a revocation at the same gateway.
Only writes that committed were remembered, so the resend began with an unknown write, and the rest passed for new. A write that came twice in a pipeline was recognised only once.

Every write is now remembered when it begins, as having changed nothing until it has. What is found counts for all commands that had arrived with it.
A pipeline of over 16 writes that loses all its replies is still not recognised.

Test: `LostRepliesTest.aWriteThatIsSentAgainUndoesNoLaterOne`.
