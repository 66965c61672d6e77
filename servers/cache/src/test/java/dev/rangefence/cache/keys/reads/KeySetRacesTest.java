package dev.rangefence.cache.keys.reads;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.cache.memory.Slices;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.testkit.Races;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A key's loop adds to a set while hits ask it. */
final class KeySetRacesTest {
  private static final Key[] KEYS =
      IntStream.range(0, 8).mapToObj(i -> Key.of("k" + i)).toArray(Key[]::new);

  private static final Interval SLICE = Slices.bounds(Slices.of(KEYS[0].position()));

  @Test
  void aListedKeyIsNeverRuledOutWhileTheSetGrowsAndCompletes() {
    growAndComplete(new Interval(KEYS[0].position(), KEYS[0].position()));
  }

  @Test
  void aListedKeyIsNeverRuledOutByASetThatCoversItsWholeSlice() {
    growAndComplete(SLICE);
  }

  @Test
  void aKeyIsNeverRuledOutByTheSetOfALaterTenureInWhichItHasBeenDeleted() {
    Races.explore(() -> {
      KeySets sets = Races.shared(new KeySets());
      KeySet earlier = new KeySet(SLICE, new Serving(1, 1, () -> 1, 0));
      KeySet later = new KeySet(SLICE, new Serving(2, 1, () -> 1, 0));
      earlier.add(KEYS[0]);
      earlier.complete();
      sets.add(earlier, 0);
      Races.run(
          () -> {
            sets.add(later, 0);
            later.complete();
          },
          () -> require(!rulesOutFirstKey(sets), "it had a value in that tenure"));
    });
  }

  @Test
  void aKeyIsNeverRuledOutByAnEarlierTenuresSetWhileItsOwnIsReplaced() {
    Races.explore(() -> {
      Tenure current = new Serving(2, 1, () -> 1, 0);
      KeySets sets = Races.shared(new KeySets());
      KeySet earlier = new KeySet(SLICE, new Serving(1, 1, () -> 1, 0));
      KeySet dropped = new KeySet(SLICE, current);
      KeySet fresh = new KeySet(SLICE, current);
      dropped.add(KEYS[0]);
      fresh.add(KEYS[0]);
      List.of(earlier, dropped, fresh).forEach(KeySet::complete);
      sets.add(earlier, 0);
      sets.add(dropped, 0);
      Races.run(
          () -> {
            sets.remove(dropped);
            sets.add(fresh, 0);
          },
          () ->
              require(!sets.ruleOut(KEYS[0].position(), KEYS[0].hashCode(), 2), "it has a value"));
    });
  }

  private static boolean rulesOutFirstKey(KeySets sets) {
    return sets.ruleOut(KEYS[0].position(), KEYS[0].hashCode(), 1);
  }

  private static void growAndComplete(Interval part) {
    Races.explore(() -> {
      Tenure tenure = new Serving(1, 1, () -> 1, 0);
      KeySets sets = Races.shared(new KeySets());
      KeySet set = Races.shared(new KeySet(part, tenure));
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
          () -> require(!rulesOutFirstKey(sets), "it may have a value"));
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
