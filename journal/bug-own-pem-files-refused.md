# Keys as OpenSSL writes them were refused

Found by a user's report.

Nodes did not start on an EC or RSA key in OpenSSL's traditional forms, on an Ed25519 key, or on a `ca.pem` with spaces at its lines' ends. Netty reads only PKCS #8 unless it finds Bouncy Castle, which only the command line had.

Servers now have it, and blanks are dropped before any parser sees a file. [hand-written-security-files.md](hand-written-security-files.md#keys) tells why Ed25519 and P-521 also need the JDK's TLS.
Such a key under an authority of another kind is still refused, with the reason. Only the JDK's slower TLS for every cluster would serve it.
The server's jars grow by Bouncy Castle's, and the client's do not.

Test: `OwnCertificatesTest`, which runs `openssl`.
