package dev.rangefence.cache.memory;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.testkit.Races;
import java.lang.foreign.Arena;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers take no lock, and the loops share one pool. */
final class MemoryRacesTest {
  private static final Key[] KEYS =
      IntStream.range(0, 7).mapToObj(i -> Key.of("{one table}" + i)).toArray(Key[]::new);

  @Test
  void memoryIsNotUsedAgainUnderAReaderThatFoundIt() {
    Races.explore(() -> {
      Pins pins = Races.shared(new Pins());
      AtomicBoolean linked = new AtomicBoolean(true);
      AtomicBoolean reused = new AtomicBoolean();
      Races.run(
          () -> {
            linked.set(false);
            reused.set(pins.reach(pins.graceEpoch()));
          },
          () -> {
            int pin = pins.pin();
            require(!linked.get() || !reused.get(), "what a pinned reader found is intact");
            pins.unpin(pin);
          });
    });
  }

  @Test
  void aReaderFindsAnEntryThroughTheGrowthOfItsTableAndAMove() {
    // Made outside the race, which would trace each of an index's thousands of slices.
    Segment segment = new Segment(1, Arena.global().allocate(2048, Long.BYTES));
    Index index = new Index(new long[] {0, segment.memory().address()});
    Entry[] entries = new Entry[KEYS.length];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = segment.append(Entry.size(KEYS[i].length(), 0));
      entries[i].write(KEYS[i], new Version(i + 1L), Bytes.EMPTY, 0, 1, 0);
    }
    Entry copy = segment.append(entries[0].size());
    copy.copyFrom(entries[0]);
    index.add(copy);
    index.remove(copy);

    Races.explore(() -> {
      for (int i = 0; i < 6; i++) {
        index.add(entries[i]);
      }
      try {
        Races.run(
            () -> {
              index.add(entries[6]);
              index.relocate(entries[0], copy);
            },
            () -> require(index.locate(KEYS[0]) != 0, "the entry is found"));
      } finally {
        for (int i = 0; i < entries.length; i++) {
          index.remove(i == 0 ? copy : entries[i]);
        }
      }
    });
  }

  @Test
  void twoLoopsNeverTakeTheSameSegmentNorPassTheLimit() {
    Races.explore(() -> {
      SegmentPool pool = Races.shared(new SegmentPool(2048, 1024, new Pins(), new long[3]));
      pool.retire(pool.take(1));
      Segment[] taken = new Segment[3];
      Races.run(
          () -> {
            taken[0] = pool.take(1);
            taken[1] = pool.take(1);
          },
          () -> taken[2] = pool.take(1));
      int ids = 0;
      for (Segment segment : taken) {
        ids += segment == null ? 0 : 1 << segment.id();
      }
      require(
          ids == (1 << 1 | 1 << 2) && pool.heldBytes() == 2048, "each of the two is taken once");
      pool.close();
    });
  }
}
