package dev.rangefence.control.lease;

import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers what a loop's current work produces, and passes it on in lists of bounded size. A lone
 * item is not kept waiting, and a mass event becomes a few messages or log entries.
 */
public final class Batch<T> {
  private static final int MAX_ITEMS = 1024;

  private final Loop loop;
  private final Consumer<List<T>> sink;
  private List<T> items = new ArrayList<>();

  public Batch(Loop loop, Consumer<List<T>> sink) {
    this.loop = loop;
    this.sink = sink;
  }

  public void add(T item) {
    if (items.isEmpty()) {
      loop.execute(this::flush);
    }
    items.add(item);
  }

  /** Passes on what has gathered, without waiting for the end of the work. */
  public void flush() {
    List<T> all = items;
    items = new ArrayList<>();
    for (int from = 0; from < all.size(); from += MAX_ITEMS) {
      sink.accept(all.subList(from, Math.min(all.size(), from + MAX_ITEMS)));
    }
  }
}
