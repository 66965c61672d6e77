package dev.rangefence.storage.engine;

import dev.rangefence.raft.disk.FileCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows of bytes, in the unsigned order of their keys. A crash may lose any number of the latest
 * writes, but never part of one, and never one without those after it. A fault of the disk is an
 * {@link UncheckedIOException}. One thread only, except where a method says otherwise.
 */
public interface Engine extends AutoCloseable {
  /** Opens the engine that a folder holds, or starts an empty one there. */
  @FunctionalInterface
  interface Opener {
    Engine open(Path folder) throws IOException;

    /** Whether a read of any of its engines has long been waiting for the disk. Any thread. */
    default boolean readsHang() {
      return false;
    }

    /** For the files of its engines' checkpoints. */
    default FileCheck fileCheck() {
      return FileCheck.NONE;
    }
  }

  /** One step of a write. */
  sealed interface Edit {}

  record Put(byte[] key, byte[] value) implements Edit {}

  record Delete(byte[] key) implements Edit {}

  /** Deletes from {@code from} up to, but not including, {@code to}. */
  record DeleteRange(byte[] from, byte[] to) implements Edit {}

  /** The rows as they were at one moment. It may be handed to another thread. */
  interface View extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    /** Visits the rows from {@code from} up to {@code to}, until the visitor returns false. */
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    @Override
    void close();
  }

  byte @Nullable [] get(byte[] key);

  /** Makes the edits in order, and atomically. */
  void write(List<Edit> edits);

  /** Says how many bytes of keys and values are alive, which shows how much room could be won. */
  void noteLiveBytes(long bytes);

  /** {@link #restore} and {@link #close} wait until every view is closed. */
  View view();

  /**
   * A view that never waits for the disk, but throws {@link NotInMemoryException}. It stays on this
   * thread, and is closed before the next write.
   */
  View memoryView();

  /** Fills the empty {@code folder} with all that was written before this call. Any thread. */
  void checkpoint(Path folder) throws IOException;

  /** Replaces all rows with a checkpoint's. A crash meanwhile leaves the old, the new or none. */
  void restore(Path checkpoint) throws IOException;

  @Override
  void close();
}
