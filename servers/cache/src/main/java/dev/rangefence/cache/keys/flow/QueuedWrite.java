package dev.rangefence.cache.keys.flow;

import dev.rangefence.cache.keys.Shard;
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
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A group that commits nothing is out, not overloaded, so its writes wait out an election. To
   * call it overloaded would have their clients hold back the writes to other groups too.
   */
  private static final long MAX_SILENT_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Shard shard;
  private final WriteWindow window;
  private final Consumer<Refusal> refuse;
  private final WriteWindow.Turn turn;
  private final long endNanos;
  private Timer timer = Timer.NONE;

  private QueuedWrite(
      Shard shard, Request.Write write, long rankNanos, Runnable begin, Consumer<Refusal> refuse) {
    long nowNanos = shard.loop().clock().nanos();
    long leftNanos = write.deadline().nanos() - nowNanos;
    this.shard = shard;
    this.window = shard.writeWindowAt(write.transaction().anyKey().position());
    this.refuse = refuse;
    // A write that is at storage when its caller's time ends has an unknown outcome.
    this.endNanos =
        nowNanos
            + Math.clamp(write.lastTry() ? leftNanos / 2 : leftNanos, 0, MAX_SILENT_WAIT_NANOS);
    this.turn =
        window.await(
            rankNanos,
            WriteGate.bytesOf(write.transaction()),
            shard.loop(),
            () -> {
              timer.cancel();
              begin.run();
            });
  }

  /** Later calls one of {@code begin} and {@code refuse}. */
  public static void await(
      Shard shard, Request.Write write, long rankNanos, Runnable begin, Consumer<Refusal> refuse) {
    new QueuedWrite(shard, write, rankNanos, begin, refuse).waitOn();
  }

  private void waitOn() {
    long waitNanos = Math.clamp(endNanos - shard.loop().clock().nanos(), 0, MAX_WAIT_NANOS);
    timer = shard.loop().schedule(waitNanos, this::review);
  }

  private void review() {
    long nowNanos = shard.loop().clock().nanos();
    boolean silent = nowNanos - window.lastCommitNanos() >= MAX_WAIT_NANOS;
    if (silent && endNanos - nowNanos > 0) {
      waitOn();
    } else if (window.withdraw(turn)) {
      refuse.accept(silent ? Refusal.UNAVAILABLE : Refusal.OVERLOADED);
    }
  }
}
