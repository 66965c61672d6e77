package dev.rangefence.gateway;

import dev.rangefence.core.time.Clock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Recognises a write that its client sends again because the connection broke before the reply.
 * Applied a second time, it would undo what others have written in between. A write that is taken
 * for a resend by mistake only gets an error. For any thread.
 */
final class Resends {
  static final String WHY =
      "the same write was under way on a connection that broke, so it is not applied again";

  private static final int MAX_WRITES = 10_000;

  private record Write(String sender, long hash) {
    Write(String sender, Command command) {
      this(
          sender,
          command.words().stream()
              .mapToLong(Arrays::hashCode)
              .reduce(0, (all, word) -> all * Integer.MAX_VALUE + word));
    }
  }

  private final Clock clock;

  /** When each one's connection broke, oldest first. */
  private final SequencedMap<Write, Long> unanswered = new LinkedHashMap<>();

  private volatile boolean any;

  Resends(Clock clock) {
    this.clock = clock;
  }

  synchronized void noteUnanswered(String sender, Command command) {
    unanswered.putLast(new Write(sender, command), clock.nanos());
    any = true;
    forgetOld();
  }

  /** Says so only once, since the client has then had an answer. */
  boolean isResend(String sender, Command command) {
    return any && take(new Write(sender, command));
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
