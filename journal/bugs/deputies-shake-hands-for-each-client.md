# Deputies opened a TLS link to a late owner for each client

## How it showed

An independent test slowed one server of five under 150 clients. It accepted 40 to 375 new links in every 5 s, nearly all from the other cache servers.
The handshakes took half of its CPU, and it needed twice as much CPU to recover as it had when it fell behind.

## Cause

A client that takes an owner for silent sends its pauses (S5) and writes (C11) through another server. That server dialled the owner anew for each such client.

## Fix

Each loop keeps one link to each owner, and a client gets a channel on it (`PeerLinks`, `SharedLink`). In the same test the slow server now accepts four such links in all, one from each peer.

We first meant to merge all clients' pauses into one session, with their readers renumbered. One client could then have used up the session's bound on pauses for all.
It would not have served for writes either: an owner calls the roll of each client (C14), and shares its memory for writes, by session. With channels it still has one session for each client, so no rule changed.

## Cost

The clients of one relay loop share a socket, so one's large write delays the others'. A link on which a new channel gets no answer for 5 s is replaced, which ends all its channels.
Servers of 0.5 know no channels, so each client has its own link until `finish-upgrade`.

## Tests

`SharedLinksTest` counts the links of 20 clients. The simulation's traps look inside the channels, so its stories of relayed writes hold the same messages as before.
