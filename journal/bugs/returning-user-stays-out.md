# A user who was missing from the list for a moment stayed locked out

Found by a model that tested the gateway.

An older `users` was copied to the nodes for 3 s, and then the right one. 48 s later the Java client still failed every call, and new connections worked.
Open links hold their account's live set of rights. A removal emptied that set and forgot the account, and the return made a new one.

A node now keeps the empty account, and refills it. That costs about 200 bytes for each secret that the list has held since the node started.
Closing the links of a removed user would also have worked, but leaves its writes in flight unknown, and makes Redis clients resend them.

Test: `FileAccountsTest.aUserWhoComesBackHasItsRightsOnOpenConnectionsAgain`.
