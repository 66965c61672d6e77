package dev.rangefence.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells from the replies on one link whether its server is behind.
 *
 * <p>A server takes requests in order, and replies to a read at once, if only to say that its keys
 * must wait. So a read with no reply after twice the fastest round trip is standing in a queue, and
 * so would any request sent after it.
 */
final class Backlog {
  private record Read(long call, long sentNanos) {}

  private final Queue<Read> unanswered = new ArrayDeque<>();
  private long fastestReplyNanos = -1;

  void readSent(long call, long nowNanos) {
    unanswered.add(new Read(call, nowNanos));
  }

  /** The server has got at least as far as {@code call}. */
  void reached(long call) {
    while (!unanswered.isEmpty() && unanswered.element().call <= call) {
      unanswered.remove();
    }
  }

  void replyTook(long nanos) {
    if (fastestReplyNanos < 0 || nanos < fastestReplyNanos) {
      fastestReplyNanos = nanos;
    }
  }

  /** Negative until the first reply. */
  long fastestReplyNanos() {
    return fastestReplyNanos;
  }

  boolean serverIsBehind(long nowNanos) {
    Read oldest = unanswered.peek();
    return oldest != null && nowNanos - oldest.sentNanos > 2 * fastestReplyNanos;
  }
}
