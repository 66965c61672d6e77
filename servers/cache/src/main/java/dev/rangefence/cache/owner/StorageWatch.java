package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which storage groups this server is cut off from (L8). After a failure it probes that
 * group until it answers, whether or not the server still has ranges or requests. A new server
 * counts as cut off until its first answer, since it may have been given the wrong store.
 */
final class StorageWatch {
  /** Longer than an election in storage. */
  private static final long TROUBLE_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  /** Requests can fail in their thousands, and a sample of them finds the groups as well. */
  private static final Duration SAMPLE_PAUSE = Duration.ofMillis(20);

  private final Loop loop;
  private final Store store;
  private final AtomicBoolean sampled = new AtomicBoolean();

  /** A position in each group that has not answered since a failure. */
  private final Set<Long> probed = new HashSet<>();

  /** Those of them that have long been silent. The first is the next to be reported. */
  private final SequencedSet<Long> lasting = new LinkedHashSet<>();

  private final CompletableFuture<Void> everAnswered = new CompletableFuture<>();
  private boolean proving;
  private int unprovenReports;
  private volatile boolean anyLasting;
  private boolean closed;

  StorageWatch(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** For any thread. */
  void failed(long position) {
    if (sampled.compareAndSet(false, true)) {
      loop.execute(() -> {
        watch(position);
        loop.schedule(SAMPLE_PAUSE, () -> sampled.set(false));
      });
    }
  }

  /** Like {@link #failed}, on the loop. */
  void watch(long position) {
    int group = store.groupOf(position);
    if (probed.stream().noneMatch(other -> store.groupOf(other) == group)) {
      probed.add(position);
      probe(position, loop.clock().nanos());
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
      read(loop.random().nextLong()).thenRun(() -> everAnswered.complete(null));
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
            watch(position);
          }
        });
  }

  /** The cheapest question that only this cluster's store answers. */
  private CompletableFuture<Boolean> read(long position) {
    return store.isGuardedFor(HolderId.NOBODY, List.of(Interval.at(position)));
  }

  /** A position for which storage has long been silent, if any. Each call names the next group. */
  @Nullable Long nextTrouble() {
    if (!everAnswered.isDone()) {
      List<List<Interval>> groups = store.byGroup(List.of(Interval.ALL));
      return groups.get(Math.floorMod(unprovenReports++, groups.size())).getFirst().first();
    }
    if (lasting.isEmpty()) {
      return null;
    }
    lasting.addLast(lasting.getFirst());
    return lasting.getLast();
  }

  /** Whether storage has long been silent since a call failed. For any thread. */
  boolean hasLastingTrouble() {
    return anyLasting;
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
          if (answered) {
            probed.remove(position);
            lasting.remove(position);
          } else {
            if (loop.clock().nanos() - sinceNanos >= TROUBLE_AFTER_NANOS) {
              lasting.add(position);
            }
            loop.schedule(PROBE_PAUSE, () -> probe(position, sinceNanos));
          }
          anyLasting = !lasting.isEmpty();
        });
  }
}
