package dev.rangefence.cli.data;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/**
 * Bounds the batches that a loader has open, at each storage group and in all. With only the second
 * bound, a group that stalls would soon hold all of them, and the other groups would stand idle.
 */
final class LoadRoom {
  private final LongToIntFunction groupAt;
  private final int perGroup;
  private final Map<Integer, Semaphore> groups = new ConcurrentHashMap<>();
  private final Semaphore all;

  /**
   * @param groupAt may be out of date, which costs only speed
   */
  LoadRoom(LongToIntFunction groupAt, int perGroup, int inAll) {
    this.groupAt = groupAt;
    this.perGroup = perGroup;
    this.all = new Semaphore(inAll, true);
  }

  /** Waits for room, which the batch keeps until it is answered. */
  <T> CompletableFuture<T> enter(long position, Supplier<CompletableFuture<T>> send) {
    Semaphore group =
        groups.computeIfAbsent(groupAt.applyAsInt(position), _ -> new Semaphore(perGroup, true));
    group.acquireUninterruptibly();
    all.acquireUninterruptibly();
    return send.get()
        .whenComplete((_, _) -> {
          all.release();
          group.release();
        });
  }
}
