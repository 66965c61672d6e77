package dev.rangefence.client.writes;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The writes whose callers have stopped waiting: by an interrupt, or by cancelling or timing out a
 * future. For its caller such a write has ended, though an owner may still take it up. So this
 * client's later writes at its position wait until that can no longer happen (C10). They wait only
 * for writes that began before them, so there is no cycle.
 */
public final class AbandonedWrites {
  private final AtomicLong lastNumber = new AtomicLong();
  private final Queue<PendingWrite<?>> inbox = new ConcurrentLinkedQueue<>();
  private final Map<Long, Queue<PendingWrite<?>>> byPosition = new HashMap<>();
  private int callsSinceSweep;

  /** Numbers the writes in the order in which they begin. Any thread may call this. */
  long nextNumber() {
    return lastNumber.incrementAndGet();
  }

  /** Any thread may call this, and must do so before the caller's code goes on. */
  void add(PendingWrite<?> write) {
    inbox.add(write);
  }

  private void fileNewOnes() {
    for (PendingWrite<?> write = inbox.poll(); write != null; write = inbox.poll()) {
      byPosition
          .computeIfAbsent(
              write.position(), at -> new PriorityQueue<>(comparingLong(PendingWrite::number)))
          .add(write);
    }
  }

  boolean holdUp(PendingWrite<?> later) {
    fileNewOnes();
    if (byPosition.isEmpty()) {
      return false;
    }
    // Each call pays for one position's share of the sweep.
    if (++callsSinceSweep > byPosition.size()) {
      callsSinceSweep = 0;
      byPosition.values().removeIf(AbandonedWrites::haveSettled);
    }
    Queue<PendingWrite<?>> writes = byPosition.get(later.position());
    return writes != null && !haveSettled(writes) && writes.element().number() < later.number();
  }

  private static boolean haveSettled(Queue<PendingWrite<?>> writes) {
    while (!writes.isEmpty() && !writes.element().mayYetBeTakenUp()) {
      writes.remove();
    }
    return writes.isEmpty();
  }

  /** Whether no owner can take up any of them. */
  public boolean haveAllSettled() {
    fileNewOnes();
    byPosition.values().removeIf(AbandonedWrites::haveSettled);
    return byPosition.isEmpty();
  }
}
