# Renewing certificates dropped their host names

Found by a model that tested the gateway.

The manual says to renew by running `certs` on the same keyring. That took the names from this run's `--hosts` alone. The nodes took up the files within a second, and every new Redis client, browser and Prometheus failed with a mismatch of names.

With no `--hosts`, each role's certificate now keeps the names of the one that it replaces. They are read from that certificate, so keyrings of earlier releases need no new file.

Test: `KeyringCommandsTest.aRenewalKeepsTheHosts`.
