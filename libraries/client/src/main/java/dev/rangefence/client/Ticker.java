package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.util.function.BooleanSupplier;

/**
 * The client's one recurring timer, which runs only while there is something to watch.
 *
 * <p>Patience with a server is counted in ticks and not by the clock. Missed ticks are not made up
 * for, so a client that was itself paused or starved does not blame its servers for the gap.
 */
final class Ticker {
  static final long TICK_NANOS = 20_000_000;

  private final Loop loop;
  private final BooleanSupplier work;
  private boolean armed;

  /** Takes the work of a tick, which says whether it needs another. */
  Ticker(Loop loop, BooleanSupplier work) {
    this.loop = loop;
    this.work = work;
  }

  void wake() {
    if (!armed) {
      armed = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    armed = false;
    if (work.getAsBoolean()) {
      wake();
    }
  }
}
