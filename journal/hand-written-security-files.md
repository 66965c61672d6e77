# Users and keys that were written by hand

This entry describes the tree of 03daedd8, which was never released. All of it ships.

Evidence: `FileAccountsTest` and `OwnCertificatesTest`, which runs `openssl`.

## The list of users

Every word after a user's hash was a prefix, so `sales/ # no longer hr/` granted `hr/`. Of two lines for one name, the last won in silence.

The obvious cure, to strip comments, opens a worse hole: `bob read HASH # no longer hr/` then has no prefix, which means every key. So a comment on a line with no
prefix is a mistake, and so is any word with the marks of another kind of comment or list. The writer's URL-encoding never makes those.

| What a running node does with a file that has a mistake | Verdict |
|---|---|
| Keeps the old list | One typo would void every revocation in that file and after it |
| Drops the users whose lines are wrong, and takes the rest | A repeated line would lock out a user whom both lines admit |
| Allows only what the old list and every line of the new one allow | Chosen. A line that cannot be read allows nothing |

`status` shows the mistake, and a node does not start on such a file.

## Keys

Netty reads only PKCS #8 by itself, and the other forms through Bouncy Castle if it finds that. The command line had it and the servers did not. They now do, and the client,
which reads no key, still does not. Blanks around PEM lines are dropped before any parser sees them, since OpenSSL takes them and neither the JDK nor Netty does.

We expected Ed25519 to be a matter of parsing too. The key loaded, and the handshake failed: BoringSSL does not offer to verify Ed25519 or P-521 unless it is told to, and Netty's
binding has no call for that. The JDK's TLS takes both, but the *peer* must use it as well, and a client knows only `ca.pem`. So the authority's key chooses the provider for everybody.
A second attempt with the other provider after a failed handshake would also serve such a key under any authority, but not between nodes: there the failure looks like a missing certificate.
That mixture is refused at the start, with the reason.
