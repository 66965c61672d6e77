package dev.rangefence.faults;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The network cards of the parties that have a limit. All of a party's links share its card. */
final class Bandwidths {
  /** One direction of a card, which carries chunks in the order that they come. */
  static final class Lane {
    /** A thread that wakes this late, or less, costs the lane no time. */
    private static final long SLACK_NANOS = 2_000_000;

    private final long bytesPerSecond;
    private long freeAtNanos;

    Lane(long bytesPerSecond, long nowNanos) {
      this.bytesPerSecond = bytesPerSecond;
      this.freeAtNanos = nowNanos;
    }

    /** Returns how long it is until these bytes have passed. */
    synchronized long reserve(int bytes, long nowNanos) {
      long startsInNanos = Math.max(freeAtNanos - nowNanos, -SLACK_NANOS);
      long endsInNanos = startsInNanos + bytes * 1_000_000_000L / bytesPerSecond;
      freeAtNanos = nowNanos + endsInNanos;
      return endsInNanos;
    }
  }

  private final Map<String, Lane> sending = new ConcurrentHashMap<>();
  private final Map<String, Lane> receiving = new ConcurrentHashMap<>();

  void limit(String party, long bytesPerSecond) {
    sending.put(party, new Lane(bytesPerSecond, System.nanoTime()));
    receiving.put(party, new Lane(bytesPerSecond, System.nanoTime()));
  }

  /** Blocks until both cards have carried these bytes. */
  void carry(Party sender, Party receiver, int bytes) throws InterruptedException {
    long waitNanos = Math.max(reserve(sending, sender, bytes), reserve(receiving, receiver, bytes));
    if (waitNanos > 0) {
      Thread.sleep(Duration.ofNanos(waitNanos));
    }
  }

  private static long reserve(Map<String, Lane> lanes, Party party, int bytes) {
    Lane lane = lanes.get(party.name());
    return lane == null ? 0 : lane.reserve(bytes, System.nanoTime());
  }
}
