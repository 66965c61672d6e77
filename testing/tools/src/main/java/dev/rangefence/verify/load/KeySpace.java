package dev.rangefence.verify.load;

import dev.rangefence.core.Key;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A load's keys, in three classes that go wrong in different ways. Contended keys have reads, fills
 * and writes racing. Popular keys are read so much more than written that clients lease them. The
 * rest reach every range, and stay unchanged long enough to show a lost write. Beside them runs an
 * endless row of keys that are read while they have never existed, and then created (C9).
 */
final class KeySpace {
  static final int MIN_KEYS = 64;
  private static final int CONTENDED = 8;
  private static final int POPULAR = 24;
  private static final int AHEAD = 4;

  private final List<Key> keys;
  private final String prefix;
  private int created;

  KeySpace(String prefix, int count) {
    this.prefix = prefix;
    keys = IntStream.range(0, count).mapToObj(i -> Key.of(prefix + i)).toList();
  }

  List<Key> all() {
    return keys;
  }

  Key toRead(RandomGenerator random) {
    return pick(random, 0.2, 0.5);
  }

  Key toWrite(RandomGenerator random) {
    return pick(random, 0.4, 0.05);
  }

  /** The next key of the row. */
  Key toCreate() {
    created++;
    return inRow(created);
  }

  /** A key of the row that is soon to be created, and one that has been. */
  List<Key> aroundCreation(RandomGenerator random) {
    return List.of(inRow(created + 1 + random.nextInt(AHEAD)), inRow(random.nextInt(created + 1)));
  }

  private Key inRow(int index) {
    return Key.of(prefix + "new-" + index);
  }

  private Key pick(RandomGenerator random, double contended, double popular) {
    double draw = random.nextDouble();
    if (draw < contended) {
      return keys.get(random.nextInt(CONTENDED));
    }
    int rest = CONTENDED + POPULAR;
    return keys.get(
        draw < contended + popular
            ? random.nextInt(CONTENDED, rest)
            : random.nextInt(rest, keys.size()));
  }
}
