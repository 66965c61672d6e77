# When not to expire a lease

## The problem

A controller outage must leave the cache warm. A new leader gives every lease a full term, which covers controllers
that crash. It does not cover two other outages, which we found by listing ways for renewals to stop:

- All controllers are paused. The leader wakes, still the leader, with every deadline in the past.
- The network between servers and controllers is cut. The leader runs on, and sees every server die.

In both it would expire all leases, and the whole cache would start cold against storage.

## Options

1. Let the leader notice its own pause, and push deadlines back by that long. It covers the first case only.
2. Expire a lease only if some other server is alive to take its ranges. After the outage, the first server to get
   through is such a server, and all the others expire a moment before they would have renewed.
3. **Expire nothing while no server is heard, and give everyone a term once one is heard again.** It covers both.

Expiring late is always safe, so the only cost is time. Two limits keep that bounded. A server with a new lease does
not earn the others a term, or a restart of all servers would wait two terms. And each lease gets one extra term
until it renews, or one live server on a slow link could keep a dead one's ranges forever.

## Servers that renew but do not work

The rule was to stop renewing them. That costs their ranges a full term, and their entries. Such a server can usually
still talk to the controller, so we move its ranges the ordinary way, which takes milliseconds and hands the entries
over, and stop renewing only if it then fails to release. It also keeps its lease, and so its identity: an expired
server would have come back as a newcomer, still cut off, and been given ranges again.

Whether storage or the server is at fault is settled by the leader probing the very position that the server
complains about. Counting complaints alone would blame the one server that happens to write to a dead tablet.

## A wrong guess in the sharder

We expected a 20% threshold on smoothed load to be enough against noise. The test with perfectly even traffic made 9
moves in its first minute. Our reading was that servers report at different moments, so when load rises from nothing,
one has had two reports and another one. Requiring an overload in two rounds in a row brought that to 0.
