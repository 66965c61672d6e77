package dev.rangefence.cache.keys;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.testkit.Races;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A key's loop adds to a set while hits ask it. */
final class KeySetRacesTest {
  private static final Key[] KEYS =
      IntStream.range(0, 8).mapToObj(i -> Key.of("k" + i)).toArray(Key[]::new);

  @Test
  void aListedKeyIsNeverRuledOutWhileTheSetGrowsAndCompletes() {
    Races.explore(() -> {
      Tenure tenure = new Serving(1, 1, () -> 1, 0);
      KeySets sets = Races.shared(new KeySets());
      KeySet set =
          Races.shared(new KeySet(new Interval(KEYS[0].position(), KEYS[0].position()), tenure));
      for (int i = 1; i < 6; i++) {
        set.add(KEYS[i]);
      }
      Races.run(
          () -> {
            sets.add(set, 0);
            set.add(KEYS[0]);
            set.complete();
            set.add(KEYS[6]);
          },
          () -> require(!sets.ruleOut(KEYS[0], tenure), "it may have a value"));
    });
  }

  private record Serving(long id, long firstEpoch, Lease lease, long guardedSinceNanos)
      implements Tenure {
    @Override
    public Phase phaseAt(long position) {
      return Phase.SERVING;
    }
  }
}
