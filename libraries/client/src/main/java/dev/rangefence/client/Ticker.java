package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.util.function.BooleanSupplier;

/**
 * The client's one recurring timer, which runs only while there is something to watch.
 *
 * <p>Patience with a server is counted in ticks and not by the clock. Missed ticks are not made up
 * for, so a client that was itself paused or starved does not blame its servers for the gap.
 *
 * <p>Ticks fall on whole multiples of their length, so that all the clients of a loop wake it once.
 */
final class Ticker {
  static final long TICK_NANOS = 20_000_000;

  private static final int TICKS_TO_RECOVER = 5;

  private final Loop loop;
  private final BooleanSupplier work;
  private final Runnable tick = this::tick;
  private boolean armed;
  private long armedNanos;
  private int recoveringTicks;

  /** Takes the work of a tick, which says whether it needs another. */
  Ticker(Loop loop, BooleanSupplier work) {
    this.loop = loop;
    this.work = work;
  }

  void wake() {
    if (!armed) {
      armed = true;
      armedNanos = loop.clock().nanos();
      loop.schedule(nanosToNextTick(), tick);
    }
  }

  /** Whether one of the last few ticks was late, so that this client is the slow party. */
  boolean ranLate() {
    return recoveringTicks > 0;
  }

  /** At least half a tick, so that a late tick is not followed at once by another. */
  private long nanosToNextTick() {
    long earliestNanos = armedNanos + TICK_NANOS / 2;
    return TICK_NANOS / 2 + Math.floorMod(-earliestNanos, TICK_NANOS);
  }

  private void tick() {
    armed = false;
    boolean late = loop.clock().nanos() - armedNanos > 2 * TICK_NANOS;
    recoveringTicks = late ? TICKS_TO_RECOVER : Math.max(0, recoveringTicks - 1);
    if (work.getAsBoolean()) {
      wake();
    }
  }
}
