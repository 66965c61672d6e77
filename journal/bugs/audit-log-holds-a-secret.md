# The audit log held a secret, and missed denials

Found by a model that tested the gateway.

`AUTH SECRET admin`, with the two swapped, put the secret into the log as a user's name. The Java client's login and HTTP's did the same. A name is now logged only if the list of users has, or had, it.
Hiding only what looks like a secret would miss one that was mistyped. HTTP's line also had the query string, and now has only the path.

The gateway logged a connection's first denial, where the manual says the first of each kind. Its one flag is now a set.

Test: `RevocationTest.theAuditLogHasEachKindOfDenialOnceAndNoMisplacedSecret`.
