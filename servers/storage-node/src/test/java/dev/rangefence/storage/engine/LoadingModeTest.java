package dev.rangefence.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions.MutableColumnFamilyOptionsBuilder;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class LoadingModeTest {
  @TempDir Path folder;

  @Test
  void filesPileUpOnlyDuringALoadAndNoWriteIsSlowedForThem() throws RocksDBException {
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString());
        FlushOptions flush = new FlushOptions()) {
      LoadingMode mode = new LoadingMode(db);
      String usual = limitsOf(db);
      mode.run();
      assertThat(limitsOf(db)).isEqualTo(usual);

      mode.noteLoad();
      mode.run();
      for (int file = 0; file < 25; file++) {
        db.put(new byte[1], new byte[1]);
        db.flush(flush);
      }
      assertThat(db.getProperty("rocksdb.num-files-at-level0")).isEqualTo("25");

      db.pauseBackgroundWork();
      for (int run = 0; run < 2 * LoadingMode.QUIET_RUNS; run++) {
        mode.run();
      }
      assertThat(db.getLongProperty("rocksdb.compaction-pending")).isOne();
      assertThat(db.getLongProperty("rocksdb.actual-delayed-write-rate")).isZero();

      db.continueBackgroundWork();
      db.compactRange();
      mode.run();
      assertThat(limitsOf(db)).isEqualTo(usual);
    }
  }

  private static String limitsOf(RocksDB db) throws RocksDBException {
    MutableColumnFamilyOptionsBuilder now = db.getOptions();
    return "%d %d %d"
        .formatted(
            now.level0FileNumCompactionTrigger(),
            now.level0SlowdownWritesTrigger(),
            now.level0StopWritesTrigger());
  }
}
