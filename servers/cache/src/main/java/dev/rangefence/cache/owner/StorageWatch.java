package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this server is cut off from storage (L8). After a failure it probes that
 * position until storage answers, whether or not the server still has ranges or requests. A new
 * server counts as cut off until its first answer, since it may have been given the wrong store.
 */
final class StorageWatch {
  /** Longer than an election in storage. */
  private static final long TROUBLE_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  private final Loop loop;
  private final Store store;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final CompletableFuture<Void> everAnswered = new CompletableFuture<>();
  private boolean proving;
  private long firstTroubleAt;
  private volatile @Nullable Long troubleAt;
  private boolean closed;

  StorageWatch(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** For any thread. */
  void failed(long position) {
    if (probing.compareAndSet(false, true)) {
      long sinceNanos = loop.clock().nanos();
      loop.execute(() -> probe(position, sinceNanos));
    }
  }

  /** Probes until storage has answered once. Only the first call does anything. */
  void proveReachable(Runnable onProof) {
    if (!proving) {
      proving = true;
      everAnswered.thenRun(onProof);
      probeAnywhere();
    }
  }

  /** Each try is at another position, so that one silent storage group does not hold it up. */
  private void probeAnywhere() {
    if (!closed && !everAnswered.isDone()) {
      long position = loop.random().nextLong();
      firstTroubleAt = position;
      read(position).thenRun(() -> everAnswered.complete(null));
      loop.schedule(PROBE_PAUSE, this::probeAnywhere);
    }
  }

  /** Completes once storage has answered for both ends of {@code interval}, and fails otherwise. */
  CompletableFuture<Void> reach(Interval interval) {
    return CompletableFuture.allOf(readOrProbe(interval.first()), readOrProbe(interval.last()));
  }

  private CompletableFuture<Boolean> readOrProbe(long position) {
    return read(position)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            failed(position);
          }
        });
  }

  /** The cheapest question that only this cluster's store answers. */
  private CompletableFuture<Boolean> read(long position) {
    return store.isGuardedFor(HolderId.NOBODY, List.of(Interval.at(position)));
  }

  /** A position for which storage has long been silent, if there is one. */
  @Nullable Long troubleAt() {
    return everAnswered.isDone() ? troubleAt : Long.valueOf(firstTroubleAt);
  }

  /** Whether storage has long been silent since a call failed. For any thread. */
  boolean hasLastingTrouble() {
    return troubleAt != null;
  }

  /** Starts no further probe. */
  void close() {
    closed = true;
  }

  private void probe(long position, long sinceNanos) {
    if (closed) {
      return;
    }
    GuardInstaller.probe(store, position)
        .thenApply(answered -> answered || RestorableStore.awaitsControllers(store))
        .thenAccept(answered -> {
          boolean lasting = loop.clock().nanos() - sinceNanos >= TROUBLE_AFTER_NANOS;
          troubleAt = !answered && lasting ? position : null;
          if (answered) {
            probing.set(false);
          } else {
            loop.schedule(PROBE_PAUSE, () -> probe(position, sinceNanos));
          }
        });
  }
}
