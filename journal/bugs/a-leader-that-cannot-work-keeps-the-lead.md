# A leader that could not do its job kept the lead, and said that it was up

Found by the models that tested membership, disks and snapshots. Raft keeps any leader whose heartbeats arrive, and heartbeats need neither a port, nor the data files, nor the machine's loop.
The fix is in the Raft module, so it serves storage, placement and the controllers alike.

| Fault | How it showed | How the replica now knows | What it does |
|---|---|---|---|
| Its port is closed, and it still dials out | 8 and 23 of 48 writes failed after 60 s | Peers answer its gossip, but none of theirs has arrived for 16 rounds | Hands over, and is no heir |
| Its disk's reads hang | Every uncached read failed | A call into RocksDB has made no progress for 8 s | The same |
| Its loop hangs, as on a log that nobody reads | No write for 60 s | An empty task has waited for 3 s | Falls silent, as for a stalled disk |
| Its peers are 600 ms away | Every commit took that long | [a-leader-with-slow-links.md](../a-leader-with-slow-links.md) | Falls silent |

Health names the first three. `UnfitLeaderTest`, `SlowLinksTest` and `ReadWatchTest` show them.

## Options

- Followers could say in their answers that they cannot dial the leader. That changes a message that older peers must read. The absence of their gossip says the same.
- We first meant to time each job of the reader threads. But the scan for a split may rightly take long, and a leader that resigned for it would never split. So progress counts, and not time.
- Both waits count rounds that ran, so a paused process does not accuse itself when it wakes.

## Cost

Each read of storage that is not answered from memory enters and leaves a concurrent set. Each replica posts one empty task every half second.
A leader that cannot be dialled keeps the lead if the others are no majority without it.

Logging itself was changed separately, so that no loop waits for its reader.
