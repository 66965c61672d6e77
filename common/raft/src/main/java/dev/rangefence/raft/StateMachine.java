package dev.rangefence.raft;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.FileCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The state that a group replicates. All calls come on the replica's loop, in this order:
 *
 * <pre>( open ( prepare | apply | snapshot | restore | onLead | onStepDown )* close )*</pre>
 *
 * <p>A machine is closed and opened again when its replica recovers from a fault, possibly with an
 * emptied folder. Anything that it throws is such a fault.
 *
 * <p>A machine that lives in memory is rebuilt from the last snapshot and the log. One that keeps
 * its own files says how far they go in {@link #appliedIndex}, and need never sync them except in a
 * snapshot: whatever a crash takes from them is applied again.
 */
public interface StateMachine<C, R> {
  /** Writes a snapshot. */
  @FunctionalInterface
  interface SnapshotWriter {
    /**
     * Fills {@code folder}, which is empty, with plain files and no subfolders. It runs on another
     * thread while applies go on, and ends before any {@code restore} or {@code close}. The caller
     * syncs and checksums the files. A hard link is read only once, so its file must never change,
     * and {@link #fileCheck} must notice damage from before.
     */
    void writeTo(Path folder) throws IOException;
  }

  /** The form of commands in the log. It is used from other threads too. */
  Codec<C> codec();

  /**
   * Whether {@code command} makes the state larger, so that a full disk must refuse it. The others
   * are taken from the disk's reserve, since only they can make room.
   */
  default boolean needsRoom(C command) {
    return true;
  }

  /**
   * How much log may arrive while a snapshot of a small state is written. Beyond that, commands are
   * refused as {@code BUSY} until it is done.
   */
  default long logBytesPerSnapshot() {
    return 2 << 20;
  }

  /** Forgets all state in memory, and starts from what {@code folder}, its own, holds. */
  void open(Path folder) throws IOException;

  /**
   * The index of the last entry that the state includes, for a machine that stores that with its
   * state, atomically. Asked after {@link #open} and {@link #restore}; entries up to it are
   * skipped.
   */
  default long appliedIndex() {
    return 0;
  }

  /**
   * Begins the reading that {@code command} will need, so that its apply does not hold the loop
   * while the disk works. The apply waits for the result, which may come on any thread. The command
   * may never be applied, and others may be applied first.
   */
  default CompletableFuture<?> prepare(C command) {
    return CompletableFuture.completedFuture(null);
  }

  /** Applies {@code entries} in order, the same on every replica, and gives a result for each. */
  List<R> apply(List<Entry<C>> entries) throws IOException;

  /**
   * Captures the state, quickly. A machine that has an {@link #appliedIndex} may instead leave its
   * writer to capture some later state.
   */
  SnapshotWriter snapshot();

  /** It is put to each file that enters a snapshot, here or by a copy, and again now and then. */
  default FileCheck fileCheck() {
    return FileCheck.NONE;
  }

  /**
   * Replaces the state with the snapshot in {@code folder}, whose files it may read or hard-link
   * but not change. After a crash in the middle, {@link #appliedIndex} must not overstate.
   */
  void restore(Path folder) throws IOException;

  /** Whether its reads hang, so that another replica should lead. Any thread may ask. */
  default boolean readsHang() {
    return false;
  }

  /**
   * This replica now leads. Every command that was submitted to an earlier leader has been applied
   * here, or never will be (L3).
   */
  default void onLead() {}

  /** It no longer leads. This also comes before {@link #close}, if it led. */
  default void onStepDown() {}

  default void close() {}
}
