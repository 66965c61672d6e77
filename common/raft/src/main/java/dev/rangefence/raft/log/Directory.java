package dev.rangefence.raft.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where each entry of the log is. One thread changes it, and any may read it. */
final class Directory {
  record Place(Segment segment, int offset, int size, long term, boolean control) {}

  private final List<Place> places = new ArrayList<>();
  private long firstIndex = 1;

  synchronized long firstIndex() {
    return firstIndex;
  }

  synchronized long lastIndex() {
    return firstIndex + places.size() - 1;
  }

  synchronized boolean isEmpty() {
    return places.isEmpty();
  }

  synchronized @Nullable Place find(long index) {
    return index < firstIndex || index > lastIndex()
        ? null
        : places.get((int) (index - firstIndex));
  }

  /** Puts {@code record} in the place of its index and all that came after. It leaves no gap. */
  synchronized void put(LogRecord record, Segment segment, int offset) {
    if (places.isEmpty() || record.index() < firstIndex) {
      restartAt(record.index());
    }
    dropAfter(record.index() - 1);
    places.add(new Place(segment, offset, Framing.sizeOf(record), record.term(), record.control()));
  }

  synchronized void dropAfter(long index) {
    places.subList(Math.clamp(index + 1 - firstIndex, 0, places.size()), places.size()).clear();
  }

  /** Forgets the entries of {@code oldest}, which is the first segment. */
  synchronized void drop(Segment oldest) {
    int count = 0;
    while (count < places.size() && places.get(count).segment().equals(oldest)) {
      count++;
    }
    places.subList(0, count).clear();
    firstIndex += count;
  }

  synchronized void restartAt(long index) {
    places.clear();
    firstIndex = index;
  }
}
