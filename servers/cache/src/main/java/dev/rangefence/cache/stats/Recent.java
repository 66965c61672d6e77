package dev.rangefence.cache.stats;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The latest few hundred samples of the last few seconds. Any thread. */
final class Recent<T> {
  private static final int KEPT = 512;
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  record Item<T>(T value, long atNanos) {}

  private final AtomicReferenceArray<@Nullable Item<T>> ring = new AtomicReferenceArray<>(KEPT);
  private final AtomicInteger added = new AtomicInteger();

  void add(T value, long nowNanos) {
    ring.set(added.getAndIncrement() & (KEPT - 1), new Item<>(value, nowNanos));
  }

  List<Item<T>> asOf(long nowNanos) {
    List<Item<T>> items = new ArrayList<>();
    for (int i = 0; i < KEPT; i++) {
      Item<T> item = ring.get(i);
      if (item != null && nowNanos - item.atNanos() < MAX_AGE_NANOS) {
        items.add(item);
      }
    }
    return items;
  }
}
