package dev.rangefence.storage.engine;

import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.storage.engine.Engine.DeleteRange;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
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
 *
 * <p>RocksDB takes several steps before it can be told to stop, each with more live values to copy.
 * So it is told beforehand to stop at files that are mostly live. Only if that leaves too much
 * garbage, as where the oldest values are never replaced, must it go through those too.
 *
 * <p>On a full disk no writes come to drive compactions, and the collector would outrun the room
 * that is left. So there each compaction is asked for, and only if it fits. If the tables do not
 * fit twice, it is a {@link StepwiseCompaction}.
 */
final class Reclaimer {
  /** Blob files stay within about 1.7 times their live values. */
  private static final double MAX_GARBAGE_SHARE = 0.4;

  /** What the oldest files hold when all hold a little under that, if writes are spread evenly. */
  private static final double WORTHWHILE_GARBAGE_SHARE = 0.62;

  private static final int RUNS_FOR_WORTHWHILE_FILES = 5;

  /** With this much, the collector is not keeping up. */
  static final double URGENT_GARBAGE_SHARE = 0.55;

  private static final double STEP_BYTES = 256 << 20;

  /** Each step rewrites keys too, so the steps of a very large database must grow with it. */
  private static final double SMALLEST_STEP_SHARE = 1.0 / 64;

  private static final double LARGEST_STEP_SHARE = 0.25;

  private static final double MAX_GARBAGE_SHARE_WHEN_FULL = 0.05;

  /** A compaction goes through several levels, and a snapshot keeps its input for a while. */
  private static final int FREE_BYTES_PER_STEP_BYTE = 8;

  /** The rest is for the log. */
  private static final double LARGEST_STEP_OF_FREE = 0.75;

  /** So a compaction for deletes rewrites at most seven bytes for each that was deleted. */
  private static final double MAX_SHRUNK_SHARE = 0.15;

  private static final long LEAST_SHRUNK_BYTES = 1 << 20;

  /** A record has two rows, each with its key, a position and a few bytes more. */
  private static final int TABLE_BYTES_PER_LIVE_BYTE = 4;

  private static final long UNKNOWN = Long.MAX_VALUE / TABLE_BYTES_PER_LIVE_BYTE;

  private final RocksDB db;
  private final DiskSpace disk;
  private final Queue<DeleteRange> deleted = new ConcurrentLinkedQueue<>();
  private final StepwiseCompaction steps;
  private long runsWithGarbage;
  private boolean sinking;
  private boolean onlyOnRequest;
  private boolean makingRoom;
  private volatile long liveBytes = UNKNOWN;

  /** The most that was alive since the last compaction for deletes. */
  private final AtomicLong highestLiveBytes = new AtomicLong();

  /** Whether there may be dead values that no compaction has met yet. */
  private volatile boolean garbageHidden = true;

  Reclaimer(RocksDB db, DiskSpace disk) {
    this.db = db;
    this.disk = disk;
    this.steps = new StepwiseCompaction(db);
  }

  /** Any thread may call it. */
  void noteDelete() {
    garbageHidden = true;
  }

  /** Any thread may call it. */
  void noteDeleted(DeleteRange range) {
    deleted.add(range);
  }

  /** Any thread may call it. */
  void noteLiveBytes(long bytes) {
    liveBytes = bytes;
    highestLiveBytes.accumulateAndGet(bytes, Math::max);
  }

  void run() throws RocksDBException {
    if (hasShrunk()) {
      highestLiveBytes.set(liveBytes);
      compactAll();
    }
    // Until a compaction meets them, RocksDB does not know that a range's values are garbage.
    for (DeleteRange range = deleted.poll(); range != null; range = deleted.poll()) {
      try (CompactRangeOptions beside =
          new CompactRangeOptions().setExclusiveManualCompaction(false)) {
        db.compactRange(db.getDefaultColumnFamily(), range.from(), range.to(), beside);
      }
    }
    makingRoom =
        disk.low()
            || steps.isSweeping()
            || (makingRoom && disk.tight() && (sinking || hasGarbage(MAX_GARBAGE_SHARE_WHEN_FULL)));
    compactOnlyOnRequest(disk.low());
    if (makingRoom) {
      makeRoom();
    } else if (hasGarbage(MAX_GARBAGE_SHARE)) {
      collect();
    } else {
      stopCollecting();
    }
  }

  private void collect() throws RocksDBException {
    double share = Math.clamp(STEP_BYTES / blobBytes(), SMALLEST_STEP_SHARE, LARGEST_STEP_SHARE);
    if (runsWithGarbage == 0) {
      setCollector(share, WORTHWHILE_GARBAGE_SHARE);
    } else if (runsWithGarbage == RUNS_FOR_WORTHWHILE_FILES) {
      setCollector(share, 0);
    }
    runsWithGarbage++;
  }

  private void stopCollecting() throws RocksDBException {
    if (runsWithGarbage > 0) {
      runsWithGarbage = 0;
      setCollector(0, 1);
    }
  }

  /**
   * Deletes are too small to cause the compaction in which RocksDB would learn of their garbage.
   */
  private boolean hasShrunk() throws RocksDBException {
    long highest = highestLiveBytes.get();
    return highest - liveBytes > Math.max(LEAST_SHRUNK_BYTES, MAX_SHRUNK_SHARE * highest)
        && disk.freeBytes() - compactedBytes() > disk.reserveBytes();
  }

  /** The most that a compaction of all tables writes at one level. It drops what is dead. */
  private long compactedBytes() throws RocksDBException {
    return Math.min(
        db.getLongProperty("rocksdb.live-sst-files-size"), TABLE_BYTES_PER_LIVE_BYTE * liveBytes);
  }

  private void makeRoom() throws RocksDBException {
    stopCollecting();
    disk.measure(); // Another replica may just have taken a step.
    long freeBytes = disk.freeBytes() - db.getLongProperty("rocksdb.cur-size-all-mem-tables");
    long stepBytes = (long) (LARGEST_STEP_OF_FREE * freeBytes);
    if ((garbageHidden || sinking) && freeBytes > 2 * compactedBytes()) {
      garbageHidden = false;
      sinking = false;
      compactAll();
    } else if (steps.isSweeping()) {
      sweep(stepBytes);
    } else if (sinking) {
      sinking = steps.sinkDeletes(stepBytes);
    } else if (garbageHidden && freeBytes > 0) {
      garbageHidden = false;
      sinking = true;
      try (FlushOptions options = new FlushOptions()) {
        db.flush(options);
      }
    } else if (hasGarbage(MAX_GARBAGE_SHARE_WHEN_FULL)) {
      collectOnce(stepBytes);
    }
  }

  /** The collector counts in files, so a step is at least one, if that fits. */
  private void collectOnce(long roomBytes) throws RocksDBException {
    long files = db.getLongProperty("rocksdb.num-blob-files");
    double roomInFiles = (double) roomBytes * files / blobBytes();
    if (roomInFiles > 2) {
      setCollector(Math.min(1, (1 + roomInFiles / FREE_BYTES_PER_STEP_BYTE) / files), 1);
      steps.beginSweep();
      sweep(roomBytes);
    }
  }

  /** Half of the room is for the values that are moved. */
  private void sweep(long roomBytes) throws RocksDBException {
    steps.sweep(roomBytes / 2);
    if (!steps.isSweeping()) {
      setCollector(0, 1);
    }
  }

  /** RocksDB's own compactions take no notice of the room that is left. */
  private void compactOnlyOnRequest(boolean only) throws RocksDBException {
    if (only != onlyOnRequest) {
      db.setOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(only).build());
      onlyOnRequest = only;
    }
  }

  private void compactAll() throws RocksDBException {
    try (CompactRangeOptions everyLevel =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      db.compactRange(db.getDefaultColumnFamily(), null, null, everyLevel);
    }
  }

  /**
   * @param share of the blob files that each compaction rewrites
   * @param garbageShare how much of those files must be garbage for RocksDB to start a compaction
   */
  private void setCollector(double share, double garbageShare) throws RocksDBException {
    db.setOptions(
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(share > 0)
            .setBlobGarbageCollectionAgeCutoff(share)
            .setBlobGarbageCollectionForceThreshold(garbageShare)
            .build());
  }

  private boolean hasGarbage(double share) throws RocksDBException {
    return db.getLongProperty("rocksdb.live-blob-file-garbage-size") > share * blobBytes();
  }

  private long blobBytes() throws RocksDBException {
    return db.getLongProperty("rocksdb.live-blob-file-size");
  }
}
