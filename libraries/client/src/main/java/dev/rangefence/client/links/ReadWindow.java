package dev.rangefence.client.links;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Decides when a read may leave on one link, so that a backlog stands in the client and not at the
 * server. Here a waiting request takes on further keys, and is dropped if its callers give up.
 * There it would hold up other clients, and the acknowledgements that writes wait for.
 *
 * <p>A server takes requests in order, and replies to a read at once, if only to say that its keys
 * must wait. So a read with no reply after twice the fastest round trip is <em>late</em>: it stands
 * in a queue, as would any request sent after it.
 *
 * <ul>
 *   <li>A request with room for more keys leaves unless an earlier one is late.
 *   <li>A full request leaves if few enough are unanswered. That number grows while replies are on
 *       time, so that a long link stays full, and shrinks while they are late.
 * </ul>
 *
 * <p>The keys that wait or are unanswered have a limit too, beyond which the window is
 * <em>full</em> and new reads are held back whole. The limit falls with the square of the time by
 * which the server says that its loop is behind, or for which several requests have waited here. So
 * all clients get equal shares. A steeper fall would cut a starved server's requests to a few keys
 * each, when it can least afford the messages. A link that is merely slow does not lower the limit.
 *
 * <p>A miss costs a server many times what a hit does, and most of that after the first reply. So
 * it counts until it is answered, and a delay lowers the limit further if many keys miss.
 */
public final class ReadWindow {
  /**
   * These always leave. The second gives the server something to turn to, and TCP notices a lost
   * packet at once only if another follows.
   */
  private static final int MIN_UNANSWERED = 2;

  private static final int FIRST_UNANSWERED = 8;
  private static final int MAX_UNANSWERED = 256;

  /** Larger replies save little more, and fall out of the processor's cache on their way. */
  private static final int TARGET_REPLY_BYTES = 512 << 10;

  private static final int MIN_KEYS = 16;
  private static final int MAX_KEYS = 128;

  /** If the few requests that a slow server may have were no larger, they would set its pace. */
  private static final int MAX_KEYS_WHEN_SLOW = 512;

  private static final long SLOW_NANOS = 50_000_000;

  /** A shorter queue is a burst, which passes soonest if nothing is held back. */
  private static final long MIN_LATE_NANOS = 4_000_000;

  private static final int MIN_OPEN_KEYS = 8;
  private static final int MAX_OPEN_KEYS = 1 << 16;
  private static final long FREE_DELAY_NANOS = 12_000_000;

  private static final long QUEUE_NANOS = 100_000_000;

  private static final int HITS_PER_MISS = 16;
  private static final int KEYS_REMEMBERED = 32;

  /** An older miss waits for storage and not for its server, and must hold up no hits. */
  private static final long STUCK_NANOS = 1_000_000_000;

  private record Read(long call, int keys, long sentNanos) {}

  private final Queue<Read> unanswered = new ArrayDeque<>();
  private int maxUnanswered = FIRST_UNANSWERED;
  private long fastestReplyNanos = -1;
  private long usualWaitNanos;
  private int meanAnswerBytes;
  private int waitingKeys;
  private int unansweredKeys;
  private int missedKeys;
  private double missShare;
  private int maxOpenKeys = MAX_OPEN_KEYS;

  /** How many keys make a request full, going by the sizes of recent answers. */
  public int keysPerRequest() {
    int most = usualWaitNanos > SLOW_NANOS ? MAX_KEYS_WHEN_SLOW : MAX_KEYS;
    return meanAnswerBytes <= TARGET_REPLY_BYTES / most
        ? most
        : Math.max(MIN_KEYS, TARGET_REPLY_BYTES / meanAnswerBytes);
  }

  boolean admits(boolean full, long nowNanos) {
    Read oldest = unanswered.peek();
    if (oldest == null || (unanswered.size() < MIN_UNANSWERED && (full || !isCrowded()))) {
      return true;
    }
    return full ? unanswered.size() < maxUnanswered : !isCrowded() && !isLate(oldest, nowNanos);
  }

  /**
   * Whether reads usually stand in a long queue. With small requests, that is one of many clients,
   * and each that keeps a second request in it doubles it. Past 450 ms, read leases would run out
   * on their way (R1), and the server would never be relieved.
   */
  private boolean isCrowded() {
    return usualWaitNanos > QUEUE_NANOS + 2 * fastestReplyNanos;
  }

  void sent(long call, int keys, long nowNanos) {
    unanswered.add(new Read(call, keys, nowNanos));
    unansweredKeys += keys;
    waitingKeys = Math.max(0, waitingKeys - keys);
  }

  /** The server has got at least as far as {@code call}. */
  void reached(long call, long nowNanos) {
    while (!unanswered.isEmpty() && unanswered.element().call <= call) {
      boolean inUse = 2 * unanswered.size() >= maxUnanswered;
      usualWaitNanos += (nowNanos - unanswered.element().sentNanos - usualWaitNanos) >> 4;
      unansweredKeys -= unanswered.element().keys;
      if (isLate(unanswered.remove(), nowNanos)) {
        maxUnanswered = Math.max(MIN_UNANSWERED, maxUnanswered - 1);
      } else if (inUse) {
        maxUnanswered = Math.min(MAX_UNANSWERED, maxUnanswered + 1);
      }
    }
  }

  /** Takes the keys of one reply, which are all hits or none. */
  void countAnswers(int keys, boolean hits) {
    missShare += ((hits ? 0 : 1) - missShare) * keys / (keys + KEYS_REMEMBERED);
    maxOpenKeys = Math.min(MAX_OPEN_KEYS, maxOpenKeys + keys);
  }

  void addMisses(int keys) {
    missedKeys = Math.max(0, missedKeys + keys);
  }

  /** Forgets the misses that are stuck, or whose calls have been dropped. */
  void recountMisses(Collection<Call> sent, long nowNanos) {
    if (missedKeys > 0) {
      missedKeys = sent.stream().filter(call -> nowNanos - call.sentNanos < STUCK_NANOS).mapToInt(Call::missedKeys).sum();
    }
  }

  /** Whether every read that has left has had a reply. */
  boolean isAnswered() {
    return unanswered.isEmpty();
  }

  /** How long the oldest read with no reply has been out, or 0 if there is none. */
  long longestWaitNanos(long nowNanos) {
    Read oldest = unanswered.peek();
    return oldest == null ? 0 : nowNanos - oldest.sentNanos;
  }

  /** Whether the server has yet to get as far as {@code call}, and some read before it. */
  boolean isAhead(long call) {
    Read oldest = unanswered.peek();
    return oldest != null && call >= oldest.call;
  }

  /** A moving mean of the waits for the first replies to reads. */
  public long usualWaitNanos() {
    return usualWaitNanos;
  }

  /**
   * Takes how many requests and keys have not left, and how long the oldest has waited. So few that
   * they leave with the next replies are no backlog, however slow the server is.
   */
  void backlogIs(int requests, int keys, long nanos) {
    waitingKeys = keys;
    delayIs(requests > MIN_UNANSWERED ? nanos : 0);
  }

  /**
   * A server that says it is so far behind must not be taken for silent after a shorter wait.
   * Returns whether that shows a shortage of CPU.
   */
  boolean serverIsBehind(long nanos) {
    usualWaitNanos = Math.max(usualWaitNanos, nanos);
    delayIs(nanos);
    return nanos >= SLOW_NANOS;
  }

  /** The server is back from an outage, and all of its clients have a backlog. */
  public void startSlowly() {
    maxOpenKeys = MIN_OPEN_KEYS;
  }

  private void delayIs(long nanos) {
    if (nanos > 0) {
      double share = (double) FREE_DELAY_NANOS / nanos;
      double fitting = MAX_OPEN_KEYS * share * share / (1 + missShare * (HITS_PER_MISS - 1));
      maxOpenKeys = Math.min(maxOpenKeys, Math.max(MIN_OPEN_KEYS, (int) fitting));
    }
  }

  /** Counts a key that has joined a request, and says whether the window is now full. */
  public boolean addKey() {
    waitingKeys++;
    return isFull();
  }

  public boolean isFull() {
    return waitingKeys + unansweredKeys + missedKeys >= maxOpenKeys;
  }

  public void answered(int valueBytes) {
    meanAnswerBytes += (valueBytes - meanAnswerBytes) >> 6;
  }

  void replyTook(long nanos) {
    if (fastestReplyNanos < 0 || nanos < fastestReplyNanos) {
      fastestReplyNanos = nanos;
    }
  }

  /** Negative until the first reply. */
  public long fastestReplyNanos() {
    return fastestReplyNanos;
  }

  private boolean isLate(Read read, long nowNanos) {
    return nowNanos - read.sentNanos > Math.max(MIN_LATE_NANOS, 2 * fastestReplyNanos);
  }
}
