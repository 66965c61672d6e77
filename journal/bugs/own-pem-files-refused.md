# Keys as OpenSSL writes them were refused

Found by a model that tried the product as a user's report.

Nodes did not start on an EC or RSA key in OpenSSL's traditional forms, on an Ed25519 key, or on a `ca.pem` with spaces at its lines' ends. Netty reads only PKCS #8 unless it finds Bouncy Castle, which only the command line had.

Servers now have it, and blanks are dropped before any parser sees a file. [hand-written-security-files.md](../hand-written-security-files.md#keys) tells why Ed25519 and P-521 also need the JDK's TLS.
The server's jars grow by Bouncy Castle's, and the client's do not.

Test: `OwnCertificatesTest`, which runs `openssl`.

## Under an authority of another kind

We had thought that only the JDK's TLS for every cluster would serve it. Each direction has a cheaper way. A node that dials with such a key says so in its preamble, and the other end takes the JDK's TLS for that link.
A process that dials such a node gets the alert `handshake_failure` (or for P-521 `internal_error`, as only real processes showed), counts the link as lost, and uses the JDK's TLS from then on. A call that waited for that link gets a new one at once: at first every command failed, since commands ask only once. An impostor can cause that too, which costs only speed.
The preamble's boolean became an enum whose first two values are the same bytes, and the third is sent only with keys that earlier releases refused.

Test: `SecurityTest.anEd25519KeyServesBesideOthersInBothDirections`.
