package dev.rangefence.raft.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where each entry of the log is. One thread changes it, and any may read it. */
final class Directory {
  record Place(Segment segment, int offset, int size, long term, boolean control) {}

  private final List<@Nullable Place> places = new ArrayList<>();

  /** How many of the first places are empty. Shifting the rest at each drop would be quadratic. */
  private int dropped;

  private long firstIndex = 1;

  synchronized long firstIndex() {
    return firstIndex;
  }

  synchronized long lastIndex() {
    return firstIndex + places.size() - dropped - 1;
  }

  synchronized boolean isEmpty() {
    return places.size() == dropped;
  }

  synchronized @Nullable Place find(long index) {
    return index < firstIndex || index > lastIndex()
        ? null
        : places.get(dropped + (int) (index - firstIndex));
  }

  /** Puts {@code record} in the place of its index and all that came after. It leaves no gap. */
  synchronized void put(LogRecord record, Segment segment, int offset) {
    if (isEmpty() || record.index() < firstIndex) {
      restartAt(record.index());
    }
    dropAfter(record.index() - 1);
    places.add(new Place(segment, offset, Framing.sizeOf(record), record.term(), record.control()));
  }

  synchronized void dropAfter(long index) {
    int end = Math.clamp(dropped + index + 1 - firstIndex, dropped, places.size());
    places.subList(end, places.size()).clear();
  }

  /** Forgets the entries of {@code oldest}, which is the first segment. */
  synchronized void drop(Segment oldest) {
    while (!isEmpty() && requireNonNull(places.get(dropped)).segment().equals(oldest)) {
      places.set(dropped++, null);
      firstIndex++;
    }
    if (dropped > places.size() / 2) {
      places.subList(0, dropped).clear();
      dropped = 0;
    }
  }

  synchronized void restartAt(long index) {
    places.clear();
    dropped = 0;
    firstIndex = index;
  }
}
