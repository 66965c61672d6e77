package dev.rangefence.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.disk.DiskSpace;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A full disk at a 128th of the product's sizes, with tables of several times its reserve. */
final class ReclaimerTest {
  private static final long RESERVE_BYTES = 4 << 20;
  private static final long MEMTABLE_BYTES = RESERVE_BYTES / 16;
  private static final int KEYS = 16_000;
  private static final int MAX_RUNS = 1000;
  private static final int RUNS_PER_SNAPSHOT = 3;

  /** With those that only the last snapshot still links to. */
  private final Map<String, Long> files = new HashMap<>();

  private long capacityBytes;
  @TempDir Path folder;

  /** Every 16th value is large, and lies in a blob file. */
  @ParameterizedTest
  @CsvSource({"1, 2", "0, 32"})
  void deletesFreeRoomThoughTheTablesThatStayDoNotFit(int first, int stride)
      throws RocksDBException {
    deletesFreeRoom(first, stride, RESERVE_BYTES - 1);
  }

  /** The memtables of all groups are flushed into the reserve. */
  @Test
  @ExpectedToFail(
      value = "no step of the compaction fits in a quarter of the reserve",
      withExceptions = AssertionError.class)
  void deletesFreeRoomThoughFlushesHaveTakenMostOfTheReserve() throws RocksDBException {
    deletesFreeRoom(1, 2, RESERVE_BYTES / 4);
  }

  private void deletesFreeRoom(int first, int stride, long roomBytes) throws RocksDBException {
    try (Options options =
            new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(2048)
                .setBlobFileSize(MEMTABLE_BYTES)
                .setTargetFileSizeBase(2 * MEMTABLE_BYTES)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(256))
                .setArenaBlockSize(MEMTABLE_BYTES / 8);
        RocksDB db = RocksDB.open(options, folder.toString())) {
      fill(db);
      long deletedBytes = 0;
      for (int i = first; i < KEYS; i += stride) {
        db.delete(key(i));
        deletedBytes += value(i).length;
      }
      capacityBytes = roomBytes - freeBytes();
      // As for a disk on which a little more room is still too little.
      DiskSpace disk = new DiskSpace(this::freeBytes, Long.MAX_VALUE);
      Reclaimer reclaimer = new Reclaimer(db, disk);
      long wantedBytes = RESERVE_BYTES + deletedBytes * 3 / 4;

      for (int run = 1; run < MAX_RUNS && freeBytes() < wantedBytes; run++) {
        reclaimer.run();
        assertThat(freeBytes()).as("the room for the log").isPositive();
        if (run % RUNS_PER_SNAPSHOT == 0) {
          files.clear();
        }
      }

      assertThat(freeBytes()).isGreaterThanOrEqualTo(wantedBytes);
      for (int i = 0; i < KEYS; i++) {
        assertThat(db.get(key(i))).isEqualTo(i % stride == first ? null : value(i));
      }
    }
  }

  /** With a limit on open files, RocksDB counts the deletes of only 20 tables as it opens. */
  @Test
  void deletesFromBeforeARestartAreSunkToo() throws RocksDBException {
    try (Options options =
            new Options()
                .setCreateIfMissing(true)
                .setDisableAutoCompactions(true)
                .setMaxOpenFiles(500);
        FlushOptions flush = new FlushOptions()) {
      try (RocksDB db = RocksDB.open(options, folder.toString())) {
        db.put(key(0), value(0));
        db.compactRange();
        db.delete(key(0));
        for (int i = 1; i <= 100; i++) {
          db.put(key(i), value(i));
          db.flush(flush);
        }
      }
      try (RocksDB db = RocksDB.open(options, folder.toString())) {
        assertThat(new StepwiseCompaction(db).sinkDeletes(RESERVE_BYTES)).isTrue();
        assertThat(db.getLiveFilesMetaData()).noneMatch(table -> table.level() == 0);
      }
    }
  }

  private static void fill(RocksDB db) throws RocksDBException {
    for (int half = 0; half < 2; half++) {
      // Out of order, so that each blob file has values of all tables.
      for (int n = half; n < KEYS; n += 2) {
        int i = n * 7919 % KEYS;
        db.put(key(i), value(i));
      }
      db.compactRange();
    }
  }

  private long freeBytes() {
    for (File file : folder.toFile().listFiles((_, name) -> name.matches(".*\\.(sst|blob)"))) {
      files.put(file.getName(), file.length());
    }
    return capacityBytes - files.values().stream().mapToLong(Long::longValue).sum();
  }

  private static byte[] key(int i) {
    return ByteBuffer.allocate(40).putInt(i).array();
  }

  private static byte[] value(int i) {
    return ByteBuffer.allocate(i % 16 == 0 ? 20_000 : 1500).putInt(i).array();
  }
}
