# With `--tls`, values went to PostgreSQL in the clear

Found by a model that reviewed storage.

**Cause.** The driver's default tries TLS, checks no certificate, and goes on without TLS if the server says so.

**Fix.** A node with TLS uses `sslmode=verify-full` unless the address names a mode, and warns of a weaker one. A linked server knows of its TLS only when it joins, so `PostgresStorage.at` puts the first login off until then.
`connect` still works, and is verified from the join on. Only controllers create the schema now, so a cache server with a mistyped address leaves no tables.

**Test.** `TlsTest`, which reads the server's log to see that no login came before a refusal.

**Cost.** A cluster with TLS needs `sslrootcert`, or `sslmode=disable`, before it upgrades.
