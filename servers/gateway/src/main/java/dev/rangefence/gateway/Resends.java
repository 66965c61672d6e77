package dev.rangefence.gateway;

import dev.rangefence.core.time.Clock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a write or a transaction that its client sends again because the connection broke
 * before the reply came. Applied a second time, it would undo what others have written in between.
 * A write that is taken for a resend by mistake only gets an error. For any thread.
 */
final class Resends {
  static final String WHY =
      "the same write came on a connection that broke, so it is not applied again";

  private static final int MAX_WRITES = 10_000;

  private record Write(String sender, long hash) {}

  /** Where a write stood when its connection ended. */
  enum End {
    UNANSWERED,
    /** It was the last command. */
    LAST,
    NEAR
  }

  /**
   * A write of a connection that has ended.
   *
   * @param effect null if it is not known to have committed
   */
  record Earlier(long endedNanos, End end, @Nullable Effect effect) {}

  private final Clock clock;

  /** Oldest first. */
  private final SequencedMap<Write, Earlier> writes = new LinkedHashMap<>();

  private volatile boolean any;

  Resends(Clock clock) {
    this.clock = clock;
  }

  /** The hash of a run of commands, from that of those before the last. */
  static long hash(long before, Command last) {
    long all = before;
    for (byte[] word : last.words()) {
      all = all * Integer.MAX_VALUE + Arrays.hashCode(word);
    }
    return all;
  }

  synchronized void note(Caller caller, long hash, End end, @Nullable Effect effect) {
    Write write = new Write(caller.identity(), hash);
    forgetOld();
    // An equal write that did change something must stay guarded.
    if (!Effect.NONE.equals(effect) || !writes.containsKey(write)) {
      writes.putLast(write, new Earlier(clock.nanos(), end, effect));
    }
    forgetOld();
  }

  /** Finds each only once, since the client then gets an answer. */
  @Nullable Earlier take(Caller caller, LongSupplier hash, Predicate<End> counts) {
    return any ? take(new Write(caller.identity(), hash.getAsLong()), counts) : null;
  }

  private synchronized @Nullable Earlier take(Write write, Predicate<End> counts) {
    forgetOld();
    Earlier earlier = writes.get(write);
    return earlier != null && counts.test(earlier.end) ? writes.remove(write) : null;
  }

  private void forgetOld() {
    long oldestNanos = clock.nanos() - Caller.RECONNECT_TIME.toNanos();
    while (!writes.isEmpty()
        && (writes.size() > MAX_WRITES
            || writes.firstEntry().getValue().endedNanos - oldestNanos < 0)) {
      writes.pollFirstEntry();
    }
    any = !writes.isEmpty();
  }
}
