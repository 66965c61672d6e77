package dev.rangefence.protocol;

/**
 * What a server says about the time that some answers took, in one number, so that it costs a reply
 * nothing to speak of. No answer's truth rests on it.
 *
 * <p>From the top: 32 bits of the server's clock when it took the request up, 28 bits of how long
 * the answers then waited, 2 bits for the spacing of reads that it asks for, and 2 bits for what
 * the answers waited for. Times are in units of 1,024 ns.
 */
public final class Trace {
  /** Says nothing. */
  public static final long NONE = 0;

  public static final long MIN_SPACING_NANOS = 1 << 18;
  public static final long MAX_SPACING_NANOS = 1 << 20;

  /** What kept an answer from being a hit. The order is part of the wire format. */
  public enum Wait {
    NOTHING,
    /** The owner had to fetch the key. */
    MISS,
    /** The key was being written. */
    WRITE,
    /** The server was taking the range over, or giving it up, or stood in for its owner. */
    OWNERSHIP
  }

  private static final Wait[] WAITS = Wait.values();
  private static final int UNIT_SHIFT = 10;
  private static final int WAIT_BITS = 2;
  private static final int HELD_SHIFT = WAIT_BITS + 2;
  private static final int TWO_BITS = 3;
  private static final long MAX_HELD = (1L << (Integer.SIZE - HELD_SHIFT)) - 1;

  private Trace() {}

  /** For hits. */
  public static long of(long takenNanos) {
    return of(takenNanos, Wait.NOTHING, 0);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the form on the wire.
  public static long of(long takenNanos, Wait wait, long heldNanos) {
    long held = Math.max(0, Math.min(MAX_HELD, heldNanos >> UNIT_SHIFT));
    return ((takenNanos >> UNIT_SHIFT) << Integer.SIZE) | (held << HELD_SHIFT) | wait.ordinal();
  }

  public static Wait waitedFor(long trace) {
    return WAITS[(int) trace & TWO_BITS];
  }

  /** Takes 0, or a power of two from {@link #MIN_SPACING_NANOS} to {@link #MAX_SPACING_NANOS}. */
  public static long withSpacing(long trace, long spacingNanos) {
    int level = Long.SIZE - Long.numberOfLeadingZeros(spacingNanos / MIN_SPACING_NANOS);
    return trace | ((long) level << WAIT_BITS);
  }

  /** In a frame of hits: how far apart the server would like this link's reads to leave. */
  public static long spacingNanos(long trace) {
    int level = (int) (trace >> WAIT_BITS) & TWO_BITS;
    return level == 0 ? 0 : MIN_SPACING_NANOS << (level - 1);
  }

  /** How far behind the server's loop is, if the answers waited for nothing else, or else 0. */
  public static long loopDelayNanos(long trace) {
    return waitedFor(trace) == Wait.NOTHING ? heldNanos(trace) : 0;
  }

  public static long heldNanos(long trace) {
    return ((trace >> HELD_SHIFT) & MAX_HELD) << UNIT_SHIFT;
  }

  /**
   * The request's time on its way, plus the unknown distance between the two clocks. It wraps
   * around, so all that it is good for is {@link #nanosBetween}.
   */
  public static int transit(long trace, long sentNanos) {
    return (int) (trace >> Integer.SIZE) - (int) (sentNanos >> UNIT_SHIFT);
  }

  /** How much longer one {@link #transit} on a link took than another. */
  public static long nanosBetween(int transit, int otherTransit) {
    return (long) (transit - otherTransit) << UNIT_SHIFT;
  }
}
