package dev.rangefence.linked;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The first run of a read in steps, on this process's hits alone. Each has been storage's latest
 * since the run began, so all are of that instant (S3). Any other step spoils the run, and the
 * client then runs the function again.
 */
final class LocalSnapshot implements Snapshot {
  private final LocalReads reads;
  private final long startNanos;
  private int keysRead;
  private long heldBytes;
  private boolean spoiled;
  private boolean ended;

  LocalSnapshot(LocalReads reads) {
    this.reads = reads;
    this.startNanos = reads.nanos();
  }

  /**
   * Makes this run, and leaves the rest to {@code remote}. That includes any wait for this run's
   * end, so that the client's timer covers all runs.
   */
  <T extends @Nullable Object> CompletableFuture<T> runAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader,
      RangefenceClient remote,
      Duration timeout) {
    CompletableFuture<T> firstRun = CompletableFuture.completedFuture(this).thenCompose(reader);
    CompletableFuture<Boolean> verdict = firstRun.handle((_, _) -> end());
    return verdict.getNow(false)
        ? firstRun
        : remote.snapshotAsync(
            view -> verdict.thenCompose(stands -> stands ? firstRun : reader.apply(view)), timeout);
  }

  @Override
  public synchronized List<Versioned> getAll(List<Key> keys) {
    requireOpen();
    keysRead += keys.size();
    // Past a limit the client decides, since it counts each key once and words the refusal.
    boolean fits = keysRead <= MAX_KEYS;
    List<Versioned> answers =
        fits && !spoiled ? reads.copyIfHits(keys, startNanos, heldBytes) : null;
    if (answers == null) {
      throw spoil();
    }
    for (Versioned answer : answers) {
      heldBytes += answer.length();
    }
    return answers;
  }

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
    try {
      return CompletableFuture.completedFuture(getAll(keys));
    } catch (ReadException notHere) {
      return CompletableFuture.failedFuture(notHere);
    }
  }

  @Override
  public List<Listing> listPages(List<ListCursor> cursors) {
    throw spoil();
  }

  @Override
  public CompletableFuture<List<Listing>> listPagesAsync(List<ListCursor> cursors) {
    return CompletableFuture.failedFuture(spoil());
  }

  private synchronized ReadException spoil() {
    requireOpen();
    spoiled = true;
    return new ReadException(
        Reason.UNAVAILABLE, "a step of the snapshot needs the network; the read starts again");
  }

  private void requireOpen() {
    if (ended) {
      throw new IllegalStateException("a snapshot may be used only until its function has ended");
    }
  }

  /** Says whether what the function made of this run stands. */
  synchronized boolean end() {
    ended = true;
    return !spoiled;
  }
}
