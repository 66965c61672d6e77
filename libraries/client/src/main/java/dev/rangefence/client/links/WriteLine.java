package dev.rangefence.client.links;

import dev.rangefence.client.operations.OpenOperations;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for one link. A surplus should stand here, where it costs the server nothing
 * and can still be refused for certain.
 *
 * <p>A write that is out when its time ends has an unknown outcome. So it leaves only if, at the
 * link's pace, those that are out will be answered in a quarter of the time that it has left.
 *
 * <p>Once the server turns a write away for overload, the bytes that are unanswered have a limit as
 * well. A refusal lowers it to what the server has taken, and each other answer raises it. The
 * server shares its room fairly, so a link that backed off further would only wait longer than the
 * rest. One write may always be out. If even that is turned away, the line rests for longer and
 * longer.
 */
public final class WriteLine {
  /** A round trip without a refusal raises the limit by this fraction, and by half a write. */
  private static final int GROWTH_DIVISOR = 16;

  private static final int TIME_LEFT_DIVISOR = 4;

  private static final double MIN_ROUND_NANOS = 10e6;

  /** Time beyond a second is enough to try a pace of 2,000 small writes a second on trust. */
  private static final long SHORT_NANOS = 1_000_000_000;

  private static final double TRUSTED_BYTES_PER_NANO = 2e-3;

  /** A larger write counts as this much for the pace, so that small ones need not wait for it. */
  private static final long MAX_PACED_BYTES = 64 << 10;

  private static final long IDLE_NANOS = 100_000_000;

  private static final double GROWTH_MEMORY_NANOS = 1e9;

  /** One attempt at a write. */
  public abstract static class Attempt extends Call {
    public abstract long weightBytes();

    public abstract long deadlineNanos();

    private long pacedBytes() {
      return Math.min(MAX_PACED_BYTES, weightBytes());
    }

    /** The server has had no room for it since {@code sinceNanos}. */
    public abstract void onHeld(long sinceNanos);

    /** It is first in line. It may end its write, and be abandoned, if that is too late. */
    public abstract void onTurn();

    /** It has room. Says whether it has its deadline, and otherwise asks for the server's time. */
    public abstract boolean takeDeadline();
  }

  private final Loop loop;
  private final Runnable onRested;
  private final Deque<Attempt> waiting = new ArrayDeque<>();
  private final Backoff rests = new Backoff(Duration.ofMillis(10), Duration.ofMillis(640));
  private long limitBytes = OpenOperations.MAX_WEIGHT_BYTES;
  private long openBytes;
  private long openPacedBytes;
  private long answeredNanos;
  private double lastBytesPerNano;
  private long usualNanos;

  /** By how many the writes that had to wait have lately outnumbered those that were accepted. */
  private double growth;

  private long growthNanos;
  private boolean lasting;
  private boolean resting;
  private boolean awaitsClock;

  /** A write that ends runs its caller's code, which may begin another. */
  private boolean taking;

  WriteLine(Loop loop, Runnable onRested) {
    this.loop = loop;
    this.onRested = onRested;
  }

  /** Those that wait, for the link to drop or to hand back. */
  Deque<Attempt> waiting() {
    return waiting;
  }

  /** Whether those that wait do so for the server's time, which is no sign of overload. */
  boolean awaitsClock() {
    return awaitsClock;
  }

  /** Takes the next write that may leave, if any may. It counts until it has {@link #ended}. */
  @Nullable Attempt take() {
    while (!resting && !taking && !waiting.isEmpty()) {
      Attempt next = waiting.remove();
      if (openBytes == 0 && loop.clock().nanos() - answeredNanos > IDLE_NANOS) {
        usualNanos = 0; // Whatever queue the server had has gone.
      }
      taking = true;
      try {
        next.onTurn();
      } finally {
        taking = false;
      }
      if (next.abandoned()) {
        continue;
      }
      boolean hasRoom = hasRoomFor(next);
      if (!hasRoom || !next.takeDeadline()) {
        waiting.addFirst(next);
        if (awaitsClock && !hasRoom) {
          waiting.forEach(write -> write.onHeld(loop.clock().nanos()));
        }
        awaitsClock = hasRoom;
        return null;
      }
      awaitsClock &= !waiting.isEmpty();
      openBytes += next.weightBytes();
      openPacedBytes += next.pacedBytes();
      return next;
    }
    return null;
  }

  private boolean hasRoomFor(Attempt write) {
    if (openBytes == 0) {
      return true;
    }
    long nowNanos = loop.clock().nanos();
    long leftNanos = write.deadlineNanos() - nowNanos;
    double answerableBytes =
        Math.max(
            bytesPerNano(nowNanos) * leftNanos, TRUSTED_BYTES_PER_NANO * (leftNanos - SHORT_NANOS));
    return openBytes + write.weightBytes() <= limitBytes
        && openPacedBytes <= write.pacedBytes() + answerableBytes / TIME_LEFT_DIVISOR;
  }

  /**
   * Whether more wait behind {@code first} than the link's pace clears in the time that it has
   * left. If not, they are the tail of a burst, and to refuse it would help none of them.
   */
  public boolean hasSurplus(Attempt first) {
    long nowNanos = loop.clock().nanos();
    double backlogBytes = (waiting.size() + 1.0) * first.pacedBytes();
    return backlogBytes > bytesPerNano(nowNanos) * (first.deadlineNanos() - nowNanos);
  }

  /** A write has to wait here for the first time. */
  public void onHeld() {
    grow(1);
  }

  private void grow(int writes) {
    long nowNanos = loop.clock().nanos();
    double age = Math.abs((nowNanos - growthNanos) / GROWTH_MEMORY_NANOS);
    growth = Math.max(0, growth * StrictMath.exp(-age) + writes);
    growthNanos = nowNanos;
    lasting &= growth > 0;
  }

  /** A write has waited in vain. If the line still grows, that was no mere burst. */
  public void onGivenUp() {
    lasting = growth > 0;
  }

  /**
   * Whether the line should be kept short. A longer one would commit no more, and would take twice
   * its length to clear once the overload is over.
   */
  public boolean isOverloadLasting() {
    return lasting;
  }

  /** The pace of about the last round trip. An idle link has none, and must earn it again. */
  private double bytesPerNano(long nowNanos) {
    double idleNanos = (double) Math.abs(nowNanos - answeredNanos);
    return lastBytesPerNano * StrictMath.exp(-idleNanos / roundNanos());
  }

  private double roundNanos() {
    return Math.max(MIN_ROUND_NANOS, (double) usualNanos);
  }

  /** A moving mean of the times that the server has taken over writes. */
  public long usualNanos() {
    return usualNanos;
  }

  /** The write is no longer out, whatever became of it. */
  public void ended(Attempt write) {
    openBytes -= write.weightBytes();
    openPacedBytes -= write.pacedBytes();
  }

  /**
   * The server did not turn the write away for overload. A stall of this client is not its doing.
   */
  public void accepted(Attempt write, boolean stalled) {
    ended(write);
    rests.reset();
    if (growth > 0) {
      grow(-1);
    }
    lastBytesPerNano = bytesPerNano(write.repliedNanos) + write.pacedBytes() / roundNanos();
    answeredNanos = write.repliedNanos;
    if (!stalled) {
      usualNanos += (write.repliedNanos - write.sentNanos - usualNanos) / 8;
    }
    long weight = write.weightBytes();
    long growth = weight / GROWTH_DIVISOR + weight / 2 * weight / Math.max(weight, limitBytes);
    limitBytes = Math.min(OpenOperations.MAX_WEIGHT_BYTES, limitBytes + growth);
  }

  /** The server turned the write away for overload. */
  public void shed(Attempt write) {
    ended(write);
    limitBytes = Math.min(limitBytes, openBytes); // A refusal makes no room for the next write.
    if (openBytes == 0 && !resting) {
      resting = true;
      loop.schedule(
          rests.nextNanos(loop.random()),
          () -> {
            resting = false;
            onRested.run();
          });
    }
  }
}
