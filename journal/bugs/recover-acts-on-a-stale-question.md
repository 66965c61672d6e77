# `recover` acts on a question that has gone stale

Found by a model that tested the operator's tools. Two storage nodes came back while `recover --without-missing` waited for its "yes". The recovery ended whole, and the command still reported 40% of the keys as lost.
With a quicker "yes" it gave keys up although their nodes were running.

**Cause.** The consent was sent straight after the answer, and the last line told what was agreed to.

**Fix.** After an answer the command looks again, and sends the consent only if that look still needs it. The last line names only a consent that was sent.

**Left.** A node that has started but not yet reported looks like one that is down. [Since then](recover-takes-a-guess-for-a-certain-loss.md), its first report ends the consent.

**Test.** `StorageLossesTest`.
