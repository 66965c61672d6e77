package dev.rangefence.client.copies;

import dev.rangefence.client.reads.ReadSet;
import dev.rangefence.core.internal.Payload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the arrays of large copies on from one value to the next, while copies change more often
 * than new keys come in. On the loop.
 *
 * <p>A new array for each version would outlive a young collection or two and then die, which is
 * what a collector is worst at, and makes it pause for tens of milliseconds. Where copies seldom
 * change they get arrays of their own, which callers can share with no copy.
 */
final class SpareArrays {
  private static final int MAX_SPARES = 32;
  private static final int SHARE_OF_TABLE = 32;

  /** A value may take an array that is longer by this share. */
  private static final int SLACK_SHARE = 4;

  /** A new array is longer by this share, for the versions to come. */
  private static final int HEADROOM_SHARE = 64;

  private static final int MAX_TREND = 64;

  /** The oldest first. */
  private final List<byte[]> spares = new ArrayList<>();

  private final long maxBytes;
  private long bytes;

  /** Recent changes of large copies, less recent admissions. */
  private int trend = -MAX_TREND;

  SpareArrays(long tableBytes) {
    this.maxBytes = tableBytes / SHARE_OF_TABLE;
  }

  /** The room that the table must leave for spares, and for a value's slack. */
  long reservedBytes() {
    return trend > 0 ? maxBytes : 0;
  }

  /** Takes a value that has left the table. */
  void give(@Nullable Payload value) {
    if (value instanceof ReusableValue reusable && reusable.offers == 0) {
      spares.add(reusable.array);
      bytes += reusable.array.length;
    }
  }

  /**
   * Puts a large value on the heap.
   *
   * @param changed whether it replaces another version
   * @param lent whether its reader only borrows it
   */
  Payload store(Payload value, boolean changed, boolean lent) {
    int length = value.length();
    boolean reusable = trend > 0 && lent && length / SLACK_SHARE <= maxBytes;
    trend = Math.max(-MAX_TREND, Math.min(MAX_TREND, trend + (changed ? 1 : -1)));
    if (!reusable) {
      return ReadSet.onHeap(value);
    }
    byte[] array = take(length);
    ReadSet.view(value).get(array, 0, length);
    return new ReusableValue(array, length);
  }

  private byte[] take(int length) {
    int best = -1;
    int bestLength = length + length / SLACK_SHARE;
    for (int i = 0; i < spares.size(); i++) {
      int spareLength = spares.get(i).length;
      if (spareLength >= length && spareLength <= bestLength) {
        best = i;
        bestLength = spareLength;
      }
    }
    return best < 0 ? new byte[length + length / HEADROOM_SHARE] : remove(best);
  }

  /** Drops the oldest spares that do not fit in {@code freeBytes}. */
  void trim(long freeBytes) {
    while (!spares.isEmpty() && (spares.size() > MAX_SPARES || bytes > freeBytes)) {
      remove(0);
    }
  }

  private byte[] remove(int index) {
    byte[] array = spares.remove(index);
    bytes -= array.length;
    return array;
  }
}
