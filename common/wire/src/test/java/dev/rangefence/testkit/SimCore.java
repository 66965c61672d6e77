package dev.rangefence.testkit;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The one core that a process's loops share. Work costs nothing until a test sets a price, and from
 * then on no task starts before the earlier ones have been paid for. So a refusal takes time that
 * an answer could have had, as it does on a real machine. Loops that have work get equal shares of
 * the time: the one that has had least goes next.
 */
public final class SimCore {
  private final SimWorld world;
  private long messageNanos;
  private long byteNanos;
  private ToLongFunction<Object> contentNanos = message -> 0;
  private long freeAtNanos;
  private long spentNanos;

  /** What the loop that ran last had had by then. One that wakes has saved up no more. */
  private long leastHadNanos;

  private final Map<SimLoop, Long> hadNanos = new HashMap<>();

  SimCore(SimWorld world) {
    this.world = world;
  }

  /** Charges for each message that the process sends or receives, whatever it says. */
  public void charge(Duration perMessage, Duration perByte) {
    messageNanos = perMessage.toNanos();
    byteNanos = perByte.toNanos();
  }

  /** Charges this as well for each such message, as for the keys that it names. */
  public void chargeForContent(ToLongFunction<Object> nanos) {
    contentNanos = nanos;
  }

  /** Charges for some other work of the running task. */
  public void spend(long nanos) {
    freeAtNanos = Math.max(freeAtNanos, world.nowNanos()) + nanos;
    spentNanos += nanos;
  }

  void handle(Object message, int bytes) {
    spend(messageNanos + byteNanos * bytes + contentNanos.applyAsLong(message));
  }

  /** Whether no work has had a price so far. */
  boolean isFree() {
    return spentNanos == 0;
  }

  /** Whether {@code loop} must wait for the core, or leave it to one of {@code all}. */
  boolean isTaken(SimLoop loop, List<SimLoop> all) {
    return !isFree()
        && (busyNanos() > 0 || all.stream().anyMatch(it -> it.hasWork() && had(it) < had(loop)));
  }

  void run(SimLoop loop, Runnable task) {
    long beforeNanos = spentNanos;
    world.runOn(loop, task);
    if (spentNanos > beforeNanos) {
      leastHadNanos = had(loop);
      hadNanos.put(loop, leastHadNanos + spentNanos - beforeNanos);
    }
  }

  private long had(SimLoop loop) {
    return Math.max(leastHadNanos, hadNanos.getOrDefault(loop, 0L));
  }

  long busyNanos() {
    return Math.max(0, freeAtNanos - world.nowNanos());
  }
}
