package dev.rangefence.storage.engine;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * Compacts a database whose disk has no room for a second copy of its tables. A compaction writes
 * no more of them than it reads, so each step reads only what fits.
 *
 * <p>Deletes sink a table at a time, until they meet the rows that they hide. A table of deletes is
 * small, but spans many tables of the next level. So it is cut into pieces first.
 */
final class StepwiseCompaction {
  private static final int PIECES = 8;

  /** However small a piece is, it may lie across the border of two tables. */
  private static final int LEAST_SPANNED = 2;

  private final RocksDB db;
  private final Set<String> unswept = new HashSet<>();

  /** RocksDB ends a table only between blocks, so a small one comes out of a cut whole. */
  private final Set<String> uncut = new HashSet<>();

  StepwiseCompaction(RocksDB db) {
    this.db = db;
  }

  /** Takes one step if one fits, and says whether there may be more to take. */
  boolean sinkDeletes(long roomBytes) throws RocksDBException {
    List<LiveFileMetaData> all =
        db.getLiveFilesMetaData().stream()
            .sorted(Comparator.comparingInt(LiveFileMetaData::level))
            .toList();
    int bottom = db.numberLevels() - 1;
    boolean waiting = false;
    // A table's own count of deletes is 0 until RocksDB happens to load it.
    Map<String, TableProperties> properties = db.getPropertiesOfAllTables();
    for (LiveFileMetaData table : all.reversed()) {
      TableProperties counts = properties.get(table.path() + table.fileName());
      if (counts == null) {
        return true; // It has just been compacted, so the list is out of date.
      } else if (counts.getNumDeletions() == 0 || table.level() == bottom) {
        continue;
      }
      // The tables of level 0 overlap, and cannot be cut there, so they go down one level together.
      boolean top = table.level() == 0;
      List<LiveFileMetaData> upper = top ? at(0, all) : List.of(table);
      List<LiveFileMetaData> below =
          all.stream().filter(it -> it.level() > table.level() && overlap(it, table)).toList();
      int level = top ? 1 : below.stream().mapToInt(LiveFileMetaData::level).min().orElse(bottom);
      List<LiveFileMetaData> lower = at(level, top ? all : below);
      if (bytesOf(upper) + bytesOf(lower) <= roomBytes) {
        compact(upper, level, db.getOptions().targetFileSizeBase());
        return true;
      } else if (top || lower.size() <= LEAST_SPANNED || table.size() > roomBytes) {
        waiting = true;
      } else if (!uncut.contains(table.path() + table.fileName())) {
        List<String> pieces = compact(upper, table.level(), table.size() / PIECES);
        if (pieces.size() == 1) {
          uncut.addAll(pieces);
        }
        return true;
      }
    }
    uncut.clear();
    return waiting;
  }

  /** Begins to rewrite each table in its place, which lets the collector move their values. */
  void beginSweep() {
    db.getLiveFilesMetaData().forEach(table -> unswept.add(table.fileName()));
  }

  boolean isSweeping() {
    return !unswept.isEmpty();
  }

  /** Rewrites as many as fit together, since a snapshot may keep the old ones for a while. */
  void sweep(long roomBytes) throws RocksDBException {
    List<LiveFileMetaData> left =
        db.getLiveFilesMetaData().stream().filter(it -> unswept.contains(it.fileName())).toList();
    unswept.retainAll(left.stream().map(LiveFileMetaData::fileName).toList());
    long bytes = 0;
    // A table of level 0 would take the older ones there with it, so those come first.
    for (LiveFileMetaData table : left.reversed()) {
      bytes += table.size();
      if (bytes <= roomBytes) {
        compact(List.of(table), table.level(), Long.MAX_VALUE);
        unswept.remove(table.fileName());
      }
    }
  }

  private List<String> compact(List<LiveFileMetaData> tables, int level, long tableBytes)
      throws RocksDBException {
    try (CompactionOptions options =
        new CompactionOptions()
            .setCompression(CompressionType.NO_COMPRESSION)
            .setOutputFileSizeLimit(tableBytes)) {
      return db.compactFiles(
          options, tables.stream().map(LiveFileMetaData::fileName).toList(), level, 0, null);
    }
  }

  private static List<LiveFileMetaData> at(int level, List<LiveFileMetaData> tables) {
    return tables.stream().filter(table -> table.level() == level).toList();
  }

  private static boolean overlap(LiveFileMetaData one, LiveFileMetaData other) {
    return Arrays.compareUnsigned(one.smallestKey(), other.largestKey()) <= 0
        && Arrays.compareUnsigned(other.smallestKey(), one.largestKey()) <= 0;
  }

  private static long bytesOf(List<LiveFileMetaData> tables) {
    return tables.stream().mapToLong(LiveFileMetaData::size).sum();
  }
}
