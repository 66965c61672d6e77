package dev.rangefence.linked;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When this process first saw the present versions of some foreign keys. A version never returns to
 * its key, so one that was seen before a read began, and is seen again, held at that start (S2).
 *
 * <p>Any thread. Keys share slots and threads race for them, which can only lose a sighting.
 */
final class SeenVersions {
  private static final int SLOTS = 4096;

  private record Sighting(Key key, Version version, long nanos) {}

  private final AtomicReferenceArray<@Nullable Sighting> slots = new AtomicReferenceArray<>(SLOTS);
  private final LongSupplier nanos;

  SeenVersions(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Notes the answers, and says whether all of them had been seen before {@code startNanos}. */
  boolean areOlderThan(long startNanos, List<Key> keys, List<Versioned> answers) {
    boolean older = true;
    for (int i = 0; i < keys.size(); i++) {
      // An absence can end and return.
      older &=
          answers.get(i).found()
              && firstSeen(keys.get(i), answers.get(i).version()) - startNanos < 0;
    }
    return older;
  }

  private long firstSeen(Key key, Version version) {
    int slot = Math.floorMod(key.hashCode(), SLOTS);
    Sighting known = slots.get(slot);
    if (known == null || !known.version().equals(version) || !known.key().equals(key)) {
      known = new Sighting(key, version, nanos.getAsLong());
      slots.setRelease(slot, known);
    }
    return known.nanos();
  }
}
