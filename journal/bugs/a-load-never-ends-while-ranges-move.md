# A load never ends while ranges move

Found by an independent test. At 500 moves a minute an import had written every key, was silent for 75 s, and ended only once the moves did. A restore runs the same code.

**Cause.** A seal counted only if its receipt's range kept its token through the read-back, since every loss ends all tokens. But so does every move. Once a read-back took longer than a range stays put, it was repeated for ever.

**Fix.** The token is gone from the seal. What a seal needs is that its keys come before the receipt in the database's log. No version comes back after a loss, so keys that had the same versions before and after the receipt was written do.
The first sight is free: each write's outcome has the version. A rewritten key's version is higher, so comparing the sums is exact.
Asking the controllers for the database's life would have needed a new request, and a rule for each store.

**Cost.** A piece is read back twice if one of its writes ended as unknown.

**Tests.** `TwoLossesTest.aMoveDuringTheReadBackCostsNothing`. `withVersionsUncomparedASealOutlivesTheKeysThatWereReadBack` and `model/shares.pml` plant the bug that the token was there to prevent. With the token put back into the seal, the first test fails, since a further read-back begins.
