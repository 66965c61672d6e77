package dev.rangefence.storage.engine;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/** An {@link Engine} on one RocksDB database. */
final class RocksEngine implements Engine {
  static final String FOLDER = "rocksdb";

  private static final Logger LOG = System.getLogger(RocksEngine.class.getName());

  /** RocksDB slows writes down at 20 such files, and at 64 GiB. */
  private static final int MAX_LEVEL_0_FILES = 10;

  private static final long MAX_PENDING_COMPACTION_BYTES = 4L << 30;

  private final Path live;
  private final Path scratch;
  private final EngineContext context;

  /** Read-locked by each open view, because RocksDB crashes if it is closed under a reader. */
  private final StampedLock inUse = new StampedLock();

  private final Future<?> reclaiming;
  private RocksDB db;
  private Reclaimer reclaimer;
  private volatile boolean closing;

  RocksEngine(Path folder, EngineContext context) throws IOException {
    this.context = context;
    this.live = folder.resolve(FOLDER);
    this.scratch = folder.resolve(FOLDER + ".scratch");
    Folders.delete(scratch);
    db = openDatabase();
    reclaimer = new Reclaimer(db, context.disk());
    reclaiming = context.janitor().scheduleWithFixedDelay(this::reclaim, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw fault(e);
    }
  }

  @Override
  public void write(List<Edit> edits) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Edit edit : edits) {
        switch (edit) {
          case Put(byte[] key, byte[] value) -> batch.put(key, value);
          case Delete(byte[] key) -> batch.delete(key);
          case DeleteRange(byte[] from, byte[] to) -> batch.deleteRange(from, to);
        }
      }
      db.write(context.writes(), batch);
      context.pace().noteArrived(batch.getDataSize());
      for (Edit edit : edits) {
        if (edit instanceof DeleteRange range) {
          reclaimer.noteDeleted(range);
        } else if (edit instanceof Delete) {
          reclaimer.noteDelete();
        }
      }
    } catch (RocksDBException e) {
      throw fault(e);
    }
  }

  @Override
  public void noteLiveBytes(long bytes) {
    reclaimer.noteLiveBytes(bytes);
  }

  @Override
  public View view() {
    return new RocksView();
  }

  @Override
  public View memoryView() {
    return new MemoryView();
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    // RocksDB insists on creating the folder, and stages it in a sibling that a crash leaves
    // behind.
    Folders.delete(scratch);
    Path made = Files.createDirectory(scratch).resolve("checkpoint");
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(made.toString());
    } catch (RocksDBException e) {
      requireValueFiles(db);
      throw fault(e).getCause();
    }
    for (Path file : Folders.list(made)) {
      Files.move(file, folder.resolve(file.getFileName()));
    }
  }

  @Override
  public void restore(Path checkpoint) throws IOException {
    long stamp = closeDatabase();
    try {
      replaceFiles(checkpoint);
      db = openDatabase();
      reclaimer = new Reclaimer(db, context.disk());
    } finally {
      inUse.unlockWrite(stamp);
    }
  }

  @Override
  public void close() {
    reclaiming.cancel(false);
    inUse.unlockWrite(closeDatabase());
    context.open().remove(this);
  }

  /** What a flush would write now. Any thread. */
  long unflushedBytes() {
    return property("cur-size-all-mem-tables");
  }

  /** Whether writes will soon be slowed, or a caller waits, unless RocksDB hurries. Any thread. */
  boolean isBehind() {
    return closing
        || property("num-immutable-mem-table") > 1
        || property("num-files-at-level0") > MAX_LEVEL_0_FILES
        || property("estimate-pending-compaction-bytes") > MAX_PENDING_COMPACTION_BYTES
        || property("live-blob-file-garbage-size")
            > Reclaimer.URGENT_GARBAGE_SHARE * property("live-blob-file-size");
  }

  /** Zero while the database is closed. */
  private long property(String name) {
    long stamp = inUse.tryReadLock();
    if (stamp == 0) {
      return 0;
    }
    try {
      return db.isOwningHandle() ? Long.parseLong(db.getProperty("rocksdb." + name)) : 0;
    } catch (RocksDBException e) {
      return 0; // A fault of the disk, which the next write will report.
    } finally {
      inUse.unlockRead(stamp);
    }
  }

  /** Returns with the write lock held. */
  private long closeDatabase() {
    closing = true;
    if (db.isOwningHandle()) {
      db.cancelAllBackgroundWork(
          false); // Flushes, and cuts short a compaction that holds the lock.
    }
    long stamp = inUse.writeLock();
    db.close();
    closing = false;
    return stamp;
  }

  private void reclaim() {
    long stamp = inUse.readLock();
    try {
      if (db.isOwningHandle()) {
        reclaimer.run();
      }
    } catch (RocksDBException e) {
      // It is closing, or it has a fault of the disk that its next write will report.
      LOG.log(Level.DEBUG, "reclaiming space in " + live + " failed", e);
    } finally {
      inUse.unlockRead(stamp);
    }
  }

  private void replaceFiles(Path checkpoint) throws IOException {
    // Only whole folders are renamed into and out of place, so none is ever opened half made.
    Folders.delete(scratch);
    Folders.rename(live, scratch);
    Folders.delete(scratch);
    Folders.create(scratch);
    for (Path file : Folders.list(checkpoint)) {
      Path copy = scratch.resolve(file.getFileName());
      if (isNeverChanged(file)) {
        Files.createLink(copy, file);
      } else {
        Folders.sync(Files.copy(file, copy));
      }
    }
    Folders.sync(scratch);
    Folders.rename(scratch, live);
  }

  private RocksDB openDatabase() throws IOException {
    RocksDB opened;
    try {
      opened = RocksDB.open(context.options(), live.toString());
    } catch (RocksDBException e) {
      throw fault(e).getCause();
    }
    try {
      requireValueFiles(opened);
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  /** RocksDB looks for a blob file only when it wants a value from it. */
  private void requireValueFiles(RocksDB database) throws IOException {
    try {
      for (String name : database.getLiveFiles(false).files) {
        Path file = Path.of(live + name);
        // A compaction may have replaced it since the first look.
        if (name.endsWith(".blob")
            && Files.notExists(file)
            && database.getLiveFiles(false).files.contains(name)) {
          throw new DamagedException(file, "it is missing");
        }
      }
    } catch (RocksDBException e) {
      throw fault(e).getCause();
    }
  }

  private static boolean isNeverChanged(Path file) {
    return file.toString().endsWith(".sst") || file.toString().endsWith(".blob");
  }

  private UncheckedIOException fault(RocksDBException cause) {
    return new UncheckedIOException(new IOException(live + ": " + cause.getMessage(), cause));
  }

  private final class MemoryView implements View {
    private final ReadOptions reads = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);

    @Override
    public byte @Nullable [] get(byte[] key) {
      try {
        return db.get(reads, key);
      } catch (RocksDBException e) {
        // If it is a fault, an ordinary view meets it next, and reports it.
        throw new NotInMemoryException();
      }
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      throw new NotInMemoryException();
    }

    @Override
    public void close() {
      reads.close();
    }
  }

  private final class RocksView implements View {
    private final long stamp = inUse.readLock();
    private final Snapshot snapshot = db.getSnapshot();
    private final ReadOptions reads = new ReadOptions().setSnapshot(snapshot);

    @Override
    public byte @Nullable [] get(byte[] key) {
      try (var _ = context.reads().begin()) {
        return db.get(reads, key);
      } catch (RocksDBException e) {
        throw fault(e);
      }
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      try (ReadWatch.Read read = context.reads().begin();
          Slice end = new Slice(to);
          ReadOptions bounded = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(end);
          RocksIterator rows = db.newIterator(bounded.setFillCache(false))) {
        rows.seek(from);
        while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
          read.advance();
          rows.next();
        }
        rows.status(); // An iterator that meets a damaged block just ends, unless it is asked.
      } catch (RocksDBException e) {
        throw fault(e);
      }
    }

    @Override
    public void close() {
      reads.close();
      db.releaseSnapshot(snapshot);
      inUse.unlockRead(stamp);
    }
  }
}
