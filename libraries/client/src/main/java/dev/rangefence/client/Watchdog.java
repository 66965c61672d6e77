package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Notices, on one of the JDK's threads, that a loop with open operations has stopped ticking. It
 * counts looks and not time, so that after a pause of the whole process the loop goes first.
 */
final class Watchdog {
  private static final int LOOKS_OF_GRACE = 2;

  private final Executor later = Blocking.after(Duration.ofMillis(50));
  private final boolean inRealTime;
  private final BooleanSupplier anyOpen;
  private final Runnable onHeldUp;
  private final AtomicBoolean awake = new AtomicBoolean();
  private final AtomicInteger looksSinceTick = new AtomicInteger();

  Watchdog(Loop loop, BooleanSupplier anyOpen, Runnable onHeldUp) {
    this.inRealTime = loop.runsByItself();
    this.anyOpen = anyOpen;
    this.onHeldUp = onHeldUp;
  }

  /** From any thread, once the operation counts as open. */
  void wake() {
    if (inRealTime && !awake.get() && awake.compareAndSet(false, true)) {
      try {
        later.execute(this::look);
      } catch (OutOfMemoryError | StackOverflowError full) {
        awake.set(false);
        throw full;
      }
    }
  }

  void noteTick() {
    looksSinceTick.set(0);
  }

  private void look() {
    awake.set(false);
    if (!anyOpen.getAsBoolean()) {
      noteTick();
      return;
    }
    wake(); // First, since ending an operation runs its caller's code.
    if (looksSinceTick.incrementAndGet() > LOOKS_OF_GRACE) {
      onHeldUp.run();
    }
  }
}
