package dev.rangefence.storage.engine;

import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Lets a database's flushed files pile up while it is being loaded. Each overlaps the whole level
 * below, which every compaction so rewrites. Few files keep look-ups quick, but a load has none.
 */
final class LoadingMode {
  /** A group may wait that long for a loader's next keys. */
  static final int QUIET_RUNS = 10;

  /** How many flushed files start a compaction, slow writes down, and stop them. */
  private enum Limits {
    /** RocksDB's defaults. */
    USUAL(4, 20, 36),
    LOADING(32, 80, 120),
    /** The first applications must not be slowed for files that the load has left. */
    TIDYING(4, 80, 120);

    final int compact;
    final int slow;
    final int stop;

    Limits(int compact, int slow, int stop) {
      this.compact = compact;
      this.slow = slow;
      this.stop = stop;
    }
  }

  private final RocksDB db;
  private final AtomicBoolean loaded = new AtomicBoolean();
  private Limits limits = Limits.USUAL;
  private long quietRuns = QUIET_RUNS;

  LoadingMode(RocksDB db) {
    this.db = db;
  }

  /** Any thread may call it. */
  void noteLoad() {
    loaded.set(true);
  }

  /** Call it about once a second. */
  void run() throws RocksDBException {
    quietRuns = loaded.getAndSet(false) ? 0 : quietRuns + 1;
    Limits wanted = wanted();
    if (wanted != limits) {
      db.setOptions(
          MutableColumnFamilyOptions.builder()
              .setLevel0FileNumCompactionTrigger(wanted.compact)
              .setLevel0SlowdownWritesTrigger(wanted.slow)
              .setLevel0StopWritesTrigger(wanted.stop)
              .build());
      limits = wanted;
    }
  }

  private Limits wanted() throws RocksDBException {
    if (quietRuns < QUIET_RUNS) {
      return Limits.LOADING;
    }
    return limits != Limits.USUAL
            && Long.parseLong(db.getProperty("rocksdb.num-files-at-level0")) >= Limits.USUAL.compact
        ? Limits.TIDYING
        : Limits.USUAL;
  }
}
