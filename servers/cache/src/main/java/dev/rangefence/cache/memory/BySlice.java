package dev.rangefence.cache.memory;

import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/**
 * Things that each concern an interval, kept so that those near a position are found without a look
 * at the others. Any thread, and a reader takes no lock.
 */
public final class BySlice<T> {
  private final AtomicReferenceArray<List<T>> lists = new AtomicReferenceArray<>(Slices.COUNT);

  public BySlice() {
    for (int slice = 0; slice < Slices.COUNT; slice++) {
      lists.set(slice, List.of());
    }
  }

  public void add(Interval interval, T item) {
    change(interval, list -> list.add(item));
  }

  public void remove(Interval interval, T item) {
    change(interval, list -> list.remove(item));
  }

  /** All that touch the slice of {@code position}, oldest first. The caller must not change it. */
  public List<T> near(long position) {
    return lists.get(Slices.of(position));
  }

  private synchronized void change(Interval interval, Consumer<List<T>> edit) {
    for (int slice = Slices.of(interval.first()); slice <= Slices.of(interval.last()); slice++) {
      List<T> changed = new ArrayList<>(lists.get(slice));
      edit.accept(changed);
      lists.set(slice, changed.isEmpty() ? List.of() : changed);
    }
  }
}
