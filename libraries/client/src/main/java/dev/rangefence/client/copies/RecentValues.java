package dev.rangefence.client.copies;

import dev.rangefence.core.Bytes;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * The values that readers have copied out of the {@link Slabs} since the last collection, so that
 * the reads of a hot key share one array. All hang on one weak reference, and a young collection
 * drops them together instead of moving them.
 *
 * <p>Any thread, with no synchronisation: a lost update only has a value copied again.
 */
final class RecentValues {
  private static final long MAX_BYTES = 64 << 20;
  private static final int SHARE_OF_TABLE = 2;
  private static final int BYTES_PER_PLACE = 2048;

  private record Recent(long serial, Bytes value) {}

  private static final class Generation {
    final @Nullable Recent[] places;
    long bytes;

    Generation(int size) {
      places = new Recent[size];
    }
  }

  /** It starts afresh after so many, since concurrent collectors keep a referent that is in use. */
  private final long maxBytes;

  private final int mask;
  private volatile WeakReference<@Nullable Generation> current = new WeakReference<>(null);

  RecentValues(long tableBytes) {
    this.maxBytes = Math.min(MAX_BYTES, tableBytes / SHARE_OF_TABLE);
    this.mask = Integer.highestOneBit((int) (maxBytes / BYTES_PER_PLACE) + 1) - 1;
  }

  @Nullable Bytes find(long serial) {
    Generation all = current.get();
    Recent found = all == null ? null : all.places[(int) serial & mask];
    return found != null && found.serial == serial ? found.value : null;
  }

  void add(long serial, Bytes value) {
    Recent recent = new Recent(serial, value);
    Generation all = current.get();
    if (all == null || all.bytes + value.length() > maxBytes) {
      all = new Generation(mask + 1);
      current = new WeakReference<>(all);
    }
    all.bytes += value.length();
    all.places[(int) serial & mask] = recent;
  }
}
