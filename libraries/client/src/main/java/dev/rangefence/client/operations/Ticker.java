package dev.rangefence.client.operations;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.util.function.BooleanSupplier;

/**
 * The client's one recurring timer, which runs only while there is something to watch.
 *
 * <p>Patience with a server is counted in ticks and not by the clock. Missed ticks are not made up
 * for, so a client that was itself paused or starved does not blame its servers for the gap.
 *
 * <p>Ticks fall on whole multiples of their length, so that all the clients of a loop wake it once.
 * A client that seldom reads calls its tick off once it has its answers, since by then the tick
 * would have to fetch the whole client from memory only to find nothing to do.
 */
public final class Ticker {
  public static final long TICK_NANOS = 20_000_000;

  private static final int TICKS_TO_RECOVER = 5;

  private final Loop loop;
  private final BooleanSupplier work;
  private final Runnable tick = this::tick;
  private Timer next = Timer.NONE;
  private boolean armed;
  private boolean held;
  private boolean seldom;
  private long armedNanos;
  private int recoveringTicks;

  /** Takes the work of a tick, which says whether it needs another. */
  public Ticker(Loop loop, BooleanSupplier work) {
    this.loop = loop;
    this.work = work;
  }

  public void wake() {
    if (!armed) {
      long nowNanos = loop.clock().nanos();
      seldom = nowNanos - armedNanos > TICK_NANOS / 2;
      armedNanos = nowNanos;
      next = loop.schedule(alignedNanos(nowNanos, 0), tick);
      armed = true;
    }
  }

  /** Whether one of the last few ticks was late, so that this client is the slow party. */
  public boolean ranLate() {
    return recoveringTicks > 0;
  }

  /**
   * The wait for the first tick that is at least {@code waitNanos} away. It is at least half a
   * tick, so that a late tick is not followed at once by another.
   */
  public static long alignedNanos(long nowNanos, long waitNanos) {
    long leastNanos = Math.max(waitNanos, TICK_NANOS / 2);
    return leastNanos + Math.floorMod(-(nowNanos + leastNanos), TICK_NANOS);
  }

  /** Tells whether any operation is open, whose time limit needs the ticks. */
  void hold(boolean anyOpen) {
    held = anyOpen;
  }

  /** A busy client would only have to set the timer again. */
  public boolean mayRest() {
    return armed && seldom && !held && !ranLate();
  }

  /** Calls the next tick off. */
  public void rest() {
    armed = false;
    next.cancel();
  }

  private void tick() {
    armed = false;
    boolean late = loop.clock().nanos() - armedNanos > 2 * TICK_NANOS;
    recoveringTicks = late ? TICKS_TO_RECOVER : Math.max(0, recoveringTicks - 1);
    boolean again = true; // A tick that throws has left its work undone.
    try {
      again = work.getAsBoolean();
    } finally {
      if (again) {
        wake();
      }
    }
  }
}
