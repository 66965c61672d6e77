package dev.rangefence.cache.keys.listings;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.PageRequest;
import java.util.function.BooleanSupplier;

/**
 * A short first page as it is sent, with the offer that was made when it was read. Any loop may
 * answer with it while that offer stands, as a client that had taken the offer would (R7).
 */
public final class ReadyPage {
  /** Each answer hashes the page on its link's loop, outside the {@link PageTurns}. */
  static final int MAX_BYTES = 4 << 10;

  /** The heap that it takes with its request, its offer and its row in the shard's map. */
  private static final int OVERHEAD_BYTES = 320;

  private final PageRequest request;
  private final Bytes value;
  private final long sinceNanos;
  private final BooleanSupplier offerStands;
  private volatile boolean used;

  ReadyPage(PageRequest request, Bytes value, long sinceNanos, BooleanSupplier offerStands) {
    this.request = request;
    this.value = value;
    this.sinceNanos = sinceNanos;
    this.offerStands = offerStands;
  }

  public Bytes value() {
    return value;
  }

  /** A time from which the page has been as it is. */
  public long sinceNanos() {
    return sinceNanos;
  }

  public BooleanSupplier offerStands() {
    return offerStands;
  }

  Key prefix() {
    return request.prefix().asKey();
  }

  /** Whether it is the current answer to {@code asked}. If so, that counts as a use. */
  boolean answers(PageRequest asked) {
    boolean answers = request.equals(asked) && isCurrent();
    if (answers && !used) { // So the readers of a hot page write nothing.
      used = true;
    }
    return answers;
  }

  private boolean isCurrent() {
    return offerStands.getAsBoolean();
  }

  /** Whether it has been used since this was last asked. */
  boolean takeUse() {
    boolean was = used;
    used = false;
    return was;
  }

  long heapBytes() {
    return (long) OVERHEAD_BYTES + prefix().length() + value.length();
  }
}
