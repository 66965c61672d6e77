package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * One write while it waits for room in a {@link WriteWindow}. The wait is bounded in time, so a
 * backlog is gone within one wait of its cause. To the rules of writing it is still in the network.
 * On the shard's loop.
 */
public final class QueuedWrite {
  /** A write is refused at its second review. */
  private static final long REVIEW_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A group that commits nothing is out, not overloaded, so its writes wait out an election. To
   * call it overloaded would have their clients hold back the writes to other groups too.
   */
  private static final long MAX_SILENT_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final WriteWindow window;
  private final Consumer<Refusal> refuse;
  private final WriteWindow.Turn turn;
  private final long endNanos;
  private boolean reviewed;
  private Timer timer = Timer.NONE;

  private QueuedWrite(
      Loop loop,
      WriteWindow window,
      Request.Write write,
      long rankNanos,
      Runnable begin,
      Consumer<Refusal> refuse) {
    long nowNanos = loop.clock().nanos();
    long leftNanos = write.deadline().nanos() - nowNanos;
    this.loop = loop;
    this.window = window;
    this.refuse = refuse;
    // A write that is at storage when its caller's time ends has an unknown outcome.
    this.endNanos =
        nowNanos
            + Math.clamp(write.lastTry() ? leftNanos / 2 : leftNanos, 0, MAX_SILENT_WAIT_NANOS);
    this.turn =
        window.await(
            rankNanos,
            WriteGate.bytesOf(write.transaction()),
            loop,
            () -> {
              timer.cancel();
              begin.run();
            });
  }

  /** Later calls one of {@code begin} and {@code refuse}. */
  public static void await(
      Loop loop,
      WriteWindow window,
      Request.Write write,
      long rankNanos,
      Runnable begin,
      Consumer<Refusal> refuse) {
    new QueuedWrite(loop, window, write, rankNanos, begin, refuse).waitOn();
  }

  private void waitOn() {
    long waitNanos = Math.clamp(endNanos - loop.clock().nanos(), 0, REVIEW_NANOS);
    timer = loop.schedule(waitNanos, this::review);
  }

  private void review() {
    long nowNanos = loop.clock().nanos();
    boolean silent = nowNanos - window.lastCommitNanos() >= REVIEW_NANOS;
    // A refused write comes back at the end of the line, so a short backlog is better waited out.
    if ((silent || !reviewed) && endNanos - nowNanos > 0) {
      reviewed = true;
      waitOn();
    } else if (window.withdraw(turn)) {
      refuse.accept(silent ? Refusal.UNAVAILABLE : Refusal.OVERLOADED);
    }
  }
}
