# A Redis client's resent `SET` can undo a revocation

Found by a review, which set the README's "no write is applied twice" beside the gateway's warning. It is fixed only where it can be recognised.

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
