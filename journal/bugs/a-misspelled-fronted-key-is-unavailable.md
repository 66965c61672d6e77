# A misspelled fronted key failed as `UNAVAILABLE`

Status: fixed. Test: `aKeyThatNoRetryCanReadIsNotCalledUnavailable` in `FrontReadsIT`.

The known issues listed it. The key was refused like any error of storage, so applications would retry it. So was a key whose name, table or column was gone.

The server now refuses these as forbidden, with the cause. Java says `DENIED`, and the gateway `ERR`.
A new kind of refusal would be unknown to clients of 0.4.0, and a new reason would break a `switch` over all reasons. The gateway tells this denial from one of its own by the cause's first words.
