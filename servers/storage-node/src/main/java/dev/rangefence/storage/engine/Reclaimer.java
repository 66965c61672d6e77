package dev.rangefence.storage.engine;

import dev.rangefence.storage.engine.Engine.DeleteRange;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Gets back the disk space of one database's dead values.
 *
 * <p>Large values lie in blob files, which compactions leave alone. RocksDB's own collector, while
 * it is on, rewrites a share of them, the oldest, in every compaction, whether they hold garbage or
 * not. So it is on only while there is enough garbage to be worth that. The share is kept small:
 * flushes pile up behind a long compaction until RocksDB stops writes, and the files that it
 * replaces stay on the disk until it ends.
 */
final class Reclaimer {
  /** Blob files stay within about 1.7 times their live values. */
  private static final double MAX_GARBAGE_SHARE = 0.4;

  private static final double STEP_BYTES = 256 << 20;

  /** Each step rewrites keys too, so the steps of a very large database must grow with it. */
  private static final double SMALLEST_STEP_SHARE = 1.0 / 64;

  private static final double LARGEST_STEP_SHARE = 0.25;

  private final RocksDB db;
  private final Queue<DeleteRange> deleted = new ConcurrentLinkedQueue<>();
  private boolean collecting;

  Reclaimer(RocksDB db) {
    this.db = db;
  }

  /** Any thread may call it. */
  void noteDeleted(DeleteRange range) {
    deleted.add(range);
  }

  void run() throws RocksDBException {
    // Until a compaction meets them, RocksDB does not know that a range's values are garbage.
    for (DeleteRange range = deleted.poll(); range != null; range = deleted.poll()) {
      try (CompactRangeOptions beside =
          new CompactRangeOptions().setExclusiveManualCompaction(false)) {
        db.compactRange(db.getDefaultColumnFamily(), range.from(), range.to(), beside);
      }
    }
    long blobBytes = db.getLongProperty("rocksdb.live-blob-file-size");
    boolean worthIt =
        db.getLongProperty("rocksdb.live-blob-file-garbage-size") > MAX_GARBAGE_SHARE * blobBytes;
    if (worthIt != collecting) {
      db.setOptions(
          MutableColumnFamilyOptions.builder()
              .setEnableBlobGarbageCollection(worthIt)
              .setBlobGarbageCollectionAgeCutoff(
                  Math.clamp(STEP_BYTES / blobBytes, SMALLEST_STEP_SHARE, LARGEST_STEP_SHARE))
              .build());
      collecting = worthIt;
    }
  }
}
