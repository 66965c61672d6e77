# Certificates, users and secrets

The aim was that a team gets a safe cluster from one command, with nothing to choose.

## A certificate for each role, not for each node

What the protocols need to know of a peer is its role: a gateway must not reach storage. Certificates for
single nodes would add only revocation of one machine, and only together with a revocation list that
every node keeps current. They would also make adding a machine need the authority's key. So each role has
one certificate, and nodes check no host names. The price is that a leaked key means a new authority and
a restart of the whole cluster. Stock Redis clients and Prometheus do check host names, hence `--hosts`.

The JDK has no public API that signs certificates. We use Bouncy Castle, in the command line only.
Calling `keytool` or `openssl` would have put passwords on command lines, or added a program to install.

## Generated secrets, and a plain hash

A login is checked on an event loop, and 600 clients log in at once when a server starts. A password hash
that is slow by design would stall the loop there. Secrets are therefore 256 random bits that nobody
chooses, for which SHA-256 is enough.

## Users in a file

Users could live in the controllers' log, and spread by themselves. But gateways never talk to controllers,
and a controller outage would then keep a restarted server from admitting anybody. A file that each node
reads every second is dull, and fits the tools that teams already distribute secrets with.

Two things came up while we built it:

- A connection keeps the rights that it logged in with, and connections last for weeks. The set of rights
  that a login returns is therefore live, and a removal empties it.
- `scp` does not replace a file atomically. A node that read half of the list would have emptied the rights
  of everybody in the other half, for the life of their connections. The file now ends with a marker, and
  `FileAccountsTest` tries every prefix.

## Who may reach storage

Storage nodes take data and orders only from other nodes, never from a user or a gateway. The one exception is a backup, which would otherwise pass all
data through the cache servers. It needs `admin` as well as `read`, since it can pause writes.

Secrets come from files or the environment and never from flags, which other users of a machine can see. Nodes keep only a secret's SHA-256, and `certs`
makes each file readable by its owner alone.
