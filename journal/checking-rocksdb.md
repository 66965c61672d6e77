# What storage assumes of RocksDB

We run 11.8.1, and read the source of its main branch at 11.9. `RocksEngineTest` pins the assumptions
marked as tested to the version that ships.

| Assumption | Where we looked | Result |
|---|---|---|
| With no write-ahead log, a crash leaves a prefix of the batches | `db/memtable_list.cc` | Holds with one column family: memtables are committed in the order in which they were made. That is why kinds of row are key prefixes. |
| A checkpoint includes all earlier writes, though none is in a log | `java/rocksjni/checkpoint.cc`, `db/db_filesnapshot.cc` | Holds: Java always passes the default, which flushes. Tested during concurrent writes. |
| A checkpoint touches only its own folder | `utilities/checkpoint/checkpoint_impl.cc` | **Wrong.** It stages in a sibling named `.tmp`, which a crash would leave among the Raft snapshots, pinning old files. It is now made in the engine's own folder, and its files are moved. |
| Reads of blob files are checksummed | `db/blob/blob_file_reader.cc`, `include/rocksdb/options.h` | Holds by default. Tested, for scans too: an iterator just ends at an error unless its status is asked for. |
| The blob collector works where there is garbage | `include/rocksdb/advanced_options.h`, `db/version_set.cc` | **Wrong.** It goes by age alone. `Reclaimer` switches it on and off. |
| Forced collection goes on while there is garbage | `db/version_set.cc` | **Only while the oldest files have their share.** Old, cold values would stop it, so our threshold is 0. |
| Deleting a range frees its values | The same | **Not by itself.** Garbage is counted only when a compaction meets it, and an idle group has none. `Reclaimer` compacts the range. Tested. |
| `suggestCompactRange` would do that without blocking | `java/rocksjni/rocksjni.cc` | **Wrong.** The Java form passes two empty bounds. We use `compactRange`. |
| Cancelling background work still flushes on a clean stop | `db/db_impl/db_impl.cc` | Holds. A failed flush is only logged, which is safe here, since the Raft log has the entries. |
| `bytes_per_sync` bounds what is waiting for the disk | `include/rocksdb/options.h` | Only with `strict_bytes_per_sync`, which we set. It adds no durability, and we rely on none. |

The reads from memory, the backups' views and the pacing came later, and were read against the tag of 11.8.1.

| Assumption | Where we looked | Result |
|---|---|---|
| A read that may not touch the disk never falls through to an older row, nor answers "absent" | `TableCache::Get` in `db/table_cache_sync_and_async.h`, `BlockBasedTable::Get` in `table/block_based/block_based_table_reader_sync_and_async.h`, `Version::Get` in `db/version_set_sync_and_async.h` | Holds for a closed table, a block and a blob: each ends the search with `Incomplete`. Only a stand-in had been tested, and now the real engine is. |
| Java does not take `Incomplete` for "absent" | `RocksDB_get__JJ_3BII` in `java/rocksjni/rocksjni.cc` | Holds: only `NotFound` gives null. |
| A memtable's Bloom filter does not hide a deleted range | `MemTable::Get` in `db/memtable.cc` | Holds: ranges are looked at first. |
| A file that RocksDB has unlinked is never read again, so `Shrinker` may cut a snapshot's last link to it | `FindObsoleteFiles` and `PurgeObsoleteFiles` in `db/db_impl/db_impl_files.cc` | Holds: a file is unlinked only once no version names it. A backup's view keeps rows alive, and not files. |
| RocksDB never cuts a file that a snapshot shares | `DeleteScheduler::DeleteTrashFile` in `file/delete_scheduler.cc` | Holds: it cuts only a file with one link. |
| With a limit of 1 MiB, the manifest is rewritten at six times its least size | `max_manifest_space_amp_pct` in `include/rocksdb/options.h` | Holds: the default is 500%. |

Damage in a file is found by the first read or compaction that meets it, or else by the scrubber once
the file is in a snapshot. The replica then fetches a new copy. Until then it counts as a good one.

Moving the checkpoint's staging folder brought a bug of our own: a restore then found that folder in
its way. The unit test for snapshots caught it, some minutes after it had been committed.
