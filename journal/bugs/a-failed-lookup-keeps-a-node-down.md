# A failed lookup at boot keeps a node down

An independent test found that a node whose `listen` name does not resolve exits with 2. The shipped systemd unit does not restart after that code, so a name server that is late at boot would leave the node down.

**Cause.** `Sockets.listen` took an unknown host for a mistake in the settings.

**Fix.** It now fails as for a busy port, which exits with 3. We did not run it under systemd.

**Cost.** A misspelled name is tried again too, and logged each time.

Test: `TransportTest.anAddressThatDoesNotResolveYetIsNoWrongUsage`.
