package dev.rangefence.linked;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one read that were no hits, and whom to ask next so that all are of one instant.
 *
 * <p>The client's answers are as of some instant during its call. An answer of the own server, like
 * a hit, holds from a known time until it was asked for. So the client is asked first and once, and
 * an own answer counts if it has held since the read began: it then spans the client's instant
 * (S4). One that is newer starts the read again. If that does not help, the client reads all the
 * keys.
 */
final class Fetched {
  static final @Nullable Versioned[] NONE = new Versioned[0];

  private static final int MAX_STARTS = 3;

  /** The keys to ask for, their indexes in the read, and whether the own server is to be asked. */
  record Ask(List<Key> keys, int[] indexes, boolean own) {}

  private final List<Key> keys;
  private @Nullable Versioned[] answers = NONE;
  private long startNanos;
  private int starts = 1;
  private boolean leftToClient;

  Fetched(List<Key> keys, long startNanos) {
    this.keys = keys;
    this.startNanos = startNanos;
  }

  /** Whether an answer that became true at {@code sinceNanos} was so when the read began. */
  static boolean heldAt(long startNanos, long sinceNanos) {
    return sinceNanos - startNanos <= 0;
  }

  List<Key> keys() {
    return keys;
  }

  /** By index, with null for each key that is still to be found. */
  @Nullable Versioned[] answers() {
    return answers;
  }

  long startNanos() {
    return startNanos;
  }

  /** Takes the indexes of the keys that have no answer and are no hits. */
  Ask next(int[] wanted, Predicate<Key> isOwn) {
    int[] foreign = new int[wanted.length];
    int count = 0;
    for (int index : wanted) {
      if (!isOwn.test(keys.get(index))) {
        foreign[count++] = index;
      }
    }
    if (leftToClient || (count > 0 && answers.length > 0)) {
      return ask(IntStream.range(0, keys.size()).toArray(), false);
    }
    return count > 0 ? ask(Arrays.copyOf(foreign, count), false) : ask(wanted, true);
  }

  private Ask ask(int[] indexes, boolean own) {
    Key[] selected = new Key[indexes.length];
    Arrays.setAll(selected, i -> keys.get(indexes[i]));
    return new Ask(Arrays.asList(selected), indexes, own);
  }

  void take(Ask ask, List<Versioned> values) {
    answers = answers.length > 0 ? answers : new Versioned[keys.size()];
    for (int i = 0; i < ask.indexes.length; i++) {
      answers[ask.indexes[i]] = values.get(i);
    }
  }

  void takeOwn(Ask ask, OwnReads.@Nullable Answers own, long nowNanos) {
    if (own == null) {
      leftToClient = true;
    } else if (keys.size() == 1 || heldAt(startNanos, own.sinceNanos())) {
      take(ask, own.values());
    } else {
      answers = NONE;
      startNanos = nowNanos;
      leftToClient = ++starts > MAX_STARTS;
    }
  }
}
