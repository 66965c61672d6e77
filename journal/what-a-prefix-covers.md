# A withdrawn prefix ends all that a link holds

This entry describes the tree of 03daedd8, which was never released. All of it ships.

Evidence: a reproduction on real processes, and held stories for each case (`PrefixesTest`).

## The problem

Rights were checked when a request arrived. A user who lost a prefix could still read its leased copies 20 s later, since each ping extended them.
Going through everything that a link can hold or wait for turned up more of the kind:

| Held | For how long | Now |
|---|---|---|
| Read leases | For ever, by pinging | All are recalled when the prefixes change, and no reply extends any until that recall has left |
| A read that waits for room on its link | For as long as the client leaves its socket unread. Its keys are looked up late, so it returned values that were written after the withdrawal | Judged again before each frame |
| A miss, a listing or a scan at storage | Seconds | Judged again when the answer is sent |
| A pause | 1.6 s, at any position | Holds only its user's keys, and ends when the prefixes change |
| A complaint | Counted against any owner | Counts only beside a backup read of one of the user's keys there |

A write that was admitted is not judged again. It reaches storage within a second or is refused.

## Leases

The owner knows a lease by its key's hash alone, so it cannot pick those that a prefix covered.

| Option | Judgement |
|---|---|
| Keep each lease's key | Doubles the table for an event that comes a few times a year |
| Close the link | Ends the leases, but leaves the user's writes in flight unknown |
| **Recall them all** | The user's other copies cost one revalidation each |

A linked server may have `Accounts` of its own, whose choice of keys is a bare predicate. Our first version changed that method's type, and a compiled override would have been ignored in silence.
A change in such a predicate cannot be seen, so unless it covers every key, its user's leases are recalled once a second.

The recall must go in a later turn. Sent from the check itself, it could overtake a grant in the frame that is being made, and the client would keep a lease that the owner had forgotten.

## Pauses

A pause names positions. Our first idea was to allow those at which the link had read a key. That protects nothing: `sales/{hr/alice}` starts with `sales/`, and lies at the position of `hr/alice`.
So a pause carries its user's prefixes, and a write is held only if they cover one of its keys. A backup passes them on to the owner.
One gate for all users would have let a stranger lengthen another user's pause, so each list of prefixes has its own.

Complaints have the same weakness, and we accept it. A user whose prefix has no tag has keys on every server, so each owner's silence is its business.
