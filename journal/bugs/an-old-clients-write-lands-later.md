# A killed client of 0.4.1 could still undo a revocation

Known from [the design of roll calls](../roll-calls.md), where such a client undid 109 of 250 revocations. An independent study found that it was in no list, and that such clients are admitted for good.

A client of 0.4 answers no roll call, and its writes were exempt. A cache server now refuses each of its writes that would need one: those that name no value's version. Its reads and its conditional writes go on.
A relay judges the link of its own client, so the rule holds there too, once that server is upgraded.

We did not wait for `finish-upgrade`, since an upgrade starts from 0.5.0, and the refusal changes no format.

Test: `OldWritersTest`.
