package dev.rangefence.client.operations;

import dev.rangefence.core.time.Loop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Notices that a loop with open operations has stopped ticking. It counts looks and not time, so
 * that after a pause of the whole process the loop goes first. While awake it has a thread to
 * itself, and needs no memory: the JDK's timer is shared with the application, and can die.
 */
final class Watchdog {
  private static final int LOOKS_OF_GRACE = 2;
  private static final int LOOK_MILLIS = 50;

  private final Runnable watch = this::watch;
  private final boolean inRealTime;
  private final BooleanSupplier anyOpen;
  private final BooleanSupplier hasNoMoreToEnd;
  private final Runnable onHeldUp;
  private final AtomicBoolean awake = new AtomicBoolean();
  private final AtomicInteger looksSinceTick = new AtomicInteger();

  /** It asks {@code hasNoMoreToEnd} only while the loop stands still, perhaps for good. */
  Watchdog(Loop loop, BooleanSupplier anyOpen, BooleanSupplier hasNoMoreToEnd, Runnable onHeldUp) {
    this.inRealTime = loop.runsByItself();
    this.anyOpen = anyOpen;
    this.hasNoMoreToEnd = hasNoMoreToEnd;
    this.onHeldUp = onHeldUp;
  }

  /** From any thread, once the operation counts as open. */
  void wake() {
    if (inRealTime && !awake.get() && awake.compareAndSet(false, true)) {
      try {
        SpareThreads.POOL.execute(watch);
      } catch (OutOfMemoryError | StackOverflowError full) {
        awake.set(false);
        throw full;
      }
    }
  }

  void noteTick() {
    looksSinceTick.set(0);
  }

  private void watch() {
    while (true) {
      SpareThreads.pause(LOOK_MILLIS);
      boolean heldUp = looksSinceTick.incrementAndGet() > LOOKS_OF_GRACE;
      if (!isNeeded(heldUp)) {
        noteTick();
        awake.set(false);
        if (!isNeeded(heldUp) || !awake.compareAndSet(false, true)) {
          return;
        }
      } else if (heldUp) {
        try {
          SpareThreads.POOL.execute(onHeldUp); // Ending an operation runs its caller's code.
        } catch (OutOfMemoryError expected) {
          // The next look tries again.
        }
      }
    }
  }

  private boolean isNeeded(boolean heldUp) {
    return anyOpen.getAsBoolean() && !(heldUp && hasNoMoreToEnd.getAsBoolean());
  }
}
