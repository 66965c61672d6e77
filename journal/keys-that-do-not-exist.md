# Answering "not found" without having seen the key

## The problem

With warm hand-over on, `catalog` still missed on 0.4% of the keys that reached a server. At several
keys a query that put more than 1% of queries on storage, so the p99 was storage's.

The first guess was the moves: keys written between the copy and the release, and reads in the gap
before the install. Arithmetic cleared them. A range of 1,024 gets some 50 reads a second and its gap
lasts tens of milliseconds, which comes to 0.03%. The misses were reads of keys that had never been
written. A tenth of all reads are such, spread by Zipf over 200,000 names, and after 90 seconds one in
twenty of them is still the first for its key. Caching "not found" cannot help a first read. Valkey
holds every key, and so never pays this.

## Options

- **Read every absent key before the benchmark starts.** The benchmark did this for a short while. It
  hides a cost that a real application keeps paying, since nobody can list the keys that do not exist.
- **Mark a range as wholly cached.** One eviction ends it, and so does any value that is too large.
- **Hand the knowledge over with the entries.** Storage would have to confirm it, and the only
  confirmation of a list is the list.
- **A Bloom filter for each range.** About 2 bytes a key, but it must be sized before the keys are
  counted, built again as the range grows, and lets 1% through.
- **A set of 32-bit hashes, filled from a scan of the keys.** 5 to 11 bytes a key. It grows by
  doubling, and lets almost nothing through.

We built the last, as rule C9. Storage keeps keys apart from values, so the scan is cheap: 4,700 keys
a move at the target size. A server's 500,000 keys take about 4 MB.

## Result

`catalog` with 50,000 objects and 500 moves a minute, on a busy machine, which changes times but not
these shares by much:

| | Storage reads per read |
|---|---|
| Before, at 5,000 queries/s | 0.009 to 0.011 |
| After, at 8,000 queries/s | 0.0001 |

## What went wrong

- The first version opened each slice's set in a task of its own, and scanned each slice by itself: up
  to 4,096 of each for one grant. Unit tests began to miss their five simulated milliseconds. Sets are
  now opened together, and one scan covers as many as the density of keys allows.
- A set that outgrew its budget was dropped, but still marked complete when its scan ended. A reader
  that had fetched it just before could then be told that an existing key was absent. Five thousand
  simulated seeds and the model passed, because neither preempts a thread inside a lookup. Reading the
  code found it, and `AbsentKeysTest` now holds such a reader still.

## With millions of small keys

Two fixed shares of the memory did not suit small entries. The sets had a 32nd, which is 3 million keys for 1 GiB, and ranges beyond that went without.
The index allowed one entry for every 256 bytes, so entries of 110 bytes filled under half of the memory.

Both limits were there for the heap, on which the tables lie, and not for the memory limit, which counts them anyway. Moving the tables off the heap
would have removed the reason. We kept them where they are: the collector frees a replaced table under its readers for nothing, and Lincheck cannot see
native memory. Instead they may take half of the memory where the heap has room, and the heap's soft limit follows their size.

`permissions` with values of 20 bytes, two servers, 50,000 queries/s and 500 moves a minute, one run each. The data is somewhat larger than the
memory, so some misses are of keys that exist. About half of the reads that reach a server are of absent keys.

| Keys | Memory of each | | Storage reads per read | Servers' hit rate | Resident |
|---|---|---|---|---|---|
| 6 million | 246 MB | before | 0.041 | 0.785 | 455 MB |
| 6 million | 246 MB | after | 0.014 | 0.925 | 555 MB |
| 20 million | 1 GiB | after | 0.010 | 0.932 | 1.8 GB |

In a later run with 20 million keys, each server filled 1,049 MB of its 1,074. First reads of 10,000 absent keys added about 500 storage reads to the load's own 7,750, which is within the noise.
Moves lost cold entries, though: the servers held 14.3 million, and 11.7 million 31 s later, with no eviction.
