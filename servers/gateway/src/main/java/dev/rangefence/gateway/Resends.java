package dev.rangefence.gateway;

import dev.rangefence.core.time.Clock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Recognises a write or a transaction that its client sends again because the connection broke
 * before the reply. Applied a second time, it would undo what others have written in between. A
 * write that is taken for a resend by mistake only gets an error. For any thread.
 */
final class Resends {
  static final String WHY =
      "the same write was under way on a connection that broke, so it is not applied again";

  private static final int MAX_WRITES = 10_000;

  private record Write(String sender, long hash) {}

  private final Clock clock;

  /** When each one's connection broke, oldest first. */
  private final SequencedMap<Write, Long> unanswered = new LinkedHashMap<>();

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

  synchronized void noteUnanswered(String sender, long hash) {
    unanswered.putLast(new Write(sender, hash), clock.nanos());
    any = true;
    forgetOld();
  }

  /** Says so only once, since the client has then had an answer. */
  boolean isResend(String sender, LongSupplier hash) {
    return any && take(new Write(sender, hash.getAsLong()));
  }

  private synchronized boolean take(Write write) {
    forgetOld();
    return unanswered.remove(write) != null;
  }

  private void forgetOld() {
    long oldestNanos = clock.nanos() - Restart.RECONNECT_TIME.toNanos();
    while (!unanswered.isEmpty()
        && (unanswered.size() > MAX_WRITES
            || unanswered.firstEntry().getValue() - oldestNanos < 0)) {
      unanswered.pollFirstEntry();
    }
    any = !unanswered.isEmpty();
  }
}
