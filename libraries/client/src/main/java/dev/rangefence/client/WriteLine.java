package dev.rangefence.client;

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
 * <p>Writes leave as fast as the link takes them, until the server turns one away for overload.
 * From then on the bytes that are unanswered have a limit. A refusal lowers it to what the server
 * has taken, and each other answer raises it. The server shares its room fairly, so a link that
 * backed off further would only wait longer than the rest. One write may always be out. If even
 * that is turned away, the line rests for longer and longer.
 */
final class WriteLine {
  /** A round trip without a refusal raises the limit by this fraction, and by half a write. */
  private static final int GROWTH_DIVISOR = 16;

  /** One attempt at a write. */
  abstract static class Attempt extends Call {
    abstract long weightBytes();

    /** The server has had no room for it since {@code sinceNanos}. */
    abstract void onHeld(long sinceNanos);

    /** Its turn has come. It may end its write, and be abandoned, if that is too late. */
    abstract void onTurn();
  }

  private final Loop loop;
  private final Runnable onRested;
  private final Deque<Attempt> waiting = new ArrayDeque<>();
  private final Backoff rests = new Backoff(Duration.ofMillis(10), Duration.ofMillis(640));
  private long limitBytes = OpenOperations.MAX_WEIGHT_BYTES;
  private long openBytes;
  private boolean resting;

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

  /** Takes the next write that may leave, if any may. It counts until it has {@link #ended}. */
  @Nullable Attempt take() {
    while (!resting && !taking && !waiting.isEmpty() && hasRoomFor(waiting.element())) {
      Attempt next = waiting.remove();
      taking = true;
      next.onTurn();
      taking = false;
      if (!next.abandoned()) {
        openBytes += next.weightBytes();
        return next;
      }
    }
    return null;
  }

  private boolean hasRoomFor(Attempt write) {
    return openBytes == 0 || openBytes + write.weightBytes() <= limitBytes;
  }

  /** The write is no longer out, whatever became of it. */
  void ended(Attempt write) {
    openBytes -= write.weightBytes();
  }

  /** The server did not turn the write away for overload. */
  void accepted(Attempt write) {
    ended(write);
    rests.reset();
    long weight = write.weightBytes();
    long growth = weight / GROWTH_DIVISOR + weight / 2 * weight / Math.max(weight, limitBytes);
    limitBytes = Math.min(OpenOperations.MAX_WEIGHT_BYTES, limitBytes + growth);
  }

  /** The server turned the write away for overload. */
  void shed(Attempt write) {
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
