# What a full disk still takes

## The problem

A group whose disks were full refused every command. That included deletes, guard installs and the steps that move a
tablet away, so neither deleting keys nor adding a node could end it. And a leader with the only full disk of three refused
writes until it had handed over.

## What we chose

- **A command says whether it needs room.** The others are taken out of the reserve. The mark is an entry's first byte, which older
  code ignores, so a follower can tell without decoding. An entry that is refused is submitted again without its puts.
- **A full leader whose peers have room answers "not the leader".** The store then looks for the successor, as after any election.
  Letting it go on out of its reserve was the other option, but its view of the peers is 250 ms old, and a bulk load fills a small reserve in that time.
- **Deletes must free something.** A delete only writes a tombstone. RocksDB learns of the garbage in a compaction, which only writes
  bring about; its collector waits for 40% garbage; and the last snapshot links to the dead files until a new entry allows another. So a
  full node compacts by itself, in steps that fit, and its leader commits an empty entry each second.
- **A file that only takes up room**, for a disk that another program fills. It is sized by what RocksDB has in memory, so a small cluster pays 8 MiB.

## What real disks showed

Three nodes on memory file systems of 1,000 MB each, and 20 KB values through the gateway. The last of three runs:

| Step | Result |
|---|---|
| Another program fills one disk during 12,000 puts | All acknowledged; the longest took 0.17 s |
| Puts until they are refused, then a quarter of the keys deleted | All 5,297 deletes taken. Room was back within 9 s, and 2,000 more puts were taken |
| Another program fills all three, then half the keys are deleted | All 8,946 deletes taken. Two disks had room within 9 s |
| Every remaining key is read | All right |

The first two runs failed in ways that the tests with a pretended disk could not show.

- The spare file was given back as soon as room ran low, and the program that was filling the disk took that too. Now the node waits
  half a second, by when that program has failed. One that writes on for ever still wins, and then deletes are refused as well.
- The last flushes overran a small disk's reserve, and left too little for the collector's smallest step, which is one file. Memtables and
  files are now a sixteenth of the reserve at most.
- The node stopped making room as soon as it took writes again, and so hovered at the limit. It now goes on to twice the reserve.

## Not solved

The compaction that finds the garbage rewrites all keys and small values, and is asked for only if twice their size is free. With the
default reserve that is 256 MiB a replica, or about a million large values. A larger replica takes deletes, but its room comes back only with
RocksDB's ordinary compactions. Compacting a slice of the keys at a time would lift that.
