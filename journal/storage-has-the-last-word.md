# When the controllers go back in time and storage does not

## Tokens and versions

Restored controllers issued tokens again. New owners then wrote under old versions, and storage
acknowledged those writes as resends without storing them.

A guard is now a token and a holder. The holder is the lease's random nonce, not its id, which repeats
after a restore just as tokens do. Both the owner and the controller already knew the nonce. Writes
need not carry it: only one holder can ever install a token at a position, and nobody writes before
its install.

A resend is recognised by comparing the value itself. A hash in each record would have changed every
row and cost every write, while an equal version is rare enough to afford a read. So format 2 changes
only the tablets' rows, and old guards all get one holder, which makes old log entries apply as before.

Spin finds a late write when holders are ignored (`ownership RESTORE BUG_ANY_HOLDER`). With holders
checked, the model never repeats a version, so the rule for resends is planted in the simulation only.

## The plan

Reading placement with a restore in mind showed something worse. A node was told to delete any replica
that the plan did not give it. After a group's members had been replaced, an old plan would have
deleted all three copies.

Each group's log knows its members, so the plan now adopts what leaders report, and deletes only what
they have dropped. That also rebuilds an empty plan, with no command. Groups are made and ended only
while leaders serve every position, since no unknown group can then hold anything.

Two versions of the test passed with the old rule put back. In the first, adoption came before any
deletion. In the second, the groups that survived had never changed members. The third failed as it
should, and also showed that groups which had ended since the copy stayed in the plan for good.

## Listing past tombstones

Heads include tombstones, so a page after a mass delete would cost the whole tag. Value rows have none,
but iterating over them loads every value. A listing reads heads, and after 128 tombstones in a row
seeks once in the value rows. This was reasoned and tested for its results, not timed.
