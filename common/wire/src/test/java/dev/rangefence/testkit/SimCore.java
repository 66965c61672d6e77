package dev.rangefence.testkit;

import java.time.Duration;

/**
 * The one core that a process's loops share. Work costs nothing until a test sets a price, and from
 * then on no task starts before the earlier ones have been paid for. So a refusal takes time that
 * an answer could have had, as it does on a real machine.
 */
public final class SimCore {
  private final SimWorld world;
  private long messageNanos;
  private long byteNanos;
  private long freeAtNanos;

  SimCore(SimWorld world) {
    this.world = world;
  }

  /** Charges for each message that the process sends or receives, whatever it says. */
  public void charge(Duration perMessage, Duration perByte) {
    messageNanos = perMessage.toNanos();
    byteNanos = perByte.toNanos();
  }

  /** Charges for some other work of the running task. */
  public void spend(long nanos) {
    freeAtNanos = Math.max(freeAtNanos, world.nowNanos()) + nanos;
  }

  void handle(int messageBytes) {
    spend(messageNanos + byteNanos * messageBytes);
  }

  long busyNanos() {
    return Math.max(0, freeAtNanos - world.nowNanos());
  }
}
