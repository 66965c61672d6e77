package dev.rangefence.linked;

import dev.rangefence.client.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one snapshot's function inside the client's run of it, on a {@link MixedView}. A hit that
 * has changed is asked of the client in the next run. From the third run on all keys are, since
 * only the client can have their writes paused (S5).
 */
final class MixedRuns {
  private static final int MAX_MIXED = 2;

  private final LocalReads reads;
  private int runs;

  MixedRuns(LocalReads reads) {
    this.reads = reads;
  }

  <T extends @Nullable Object> T run(Function<Snapshot, T> reader, Snapshot client) {
    long startNanos = reads.nanos();
    while (runs++ < MAX_MIXED) {
      MixedView view = new MixedView(reads, client, startNanos);
      try {
        T result = reader.apply(view);
        if (view.end()) {
          return result;
        }
      } catch (RuntimeException thrown) {
        if (view.end()) {
          throw thrown;
        }
      }
    }
    return reader.apply(client);
  }

  <T extends @Nullable Object> CompletionStage<T> runAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Snapshot client) {
    return runAsync(reader, client, reads.nanos());
  }

  private <T extends @Nullable Object> CompletionStage<T> runAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Snapshot client, long startNanos) {
    if (runs++ >= MAX_MIXED) {
      return reader.apply(client);
    }
    MixedView view = new MixedView(reads, client, startNanos);
    CompletableFuture<T> run = CompletableFuture.completedFuture(view).thenCompose(reader);
    return run.handle((_, _) -> view.end())
        .thenCompose(stands -> stands ? run : runAsync(reader, client, startNanos));
  }
}
