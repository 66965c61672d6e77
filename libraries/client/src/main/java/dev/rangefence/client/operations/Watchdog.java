package dev.rangefence.client.operations;

import dev.rangefence.core.time.Loop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a loop with open operations has stopped ticking. It counts looks and not time, so
 * that after a pause of the whole process the loop goes first.
 *
 * <p>One thread makes the rounds of all watchdogs that are awake, so a client that seldom calls
 * does not wake a thread for each call. The rounds need no memory: the JDK's timer is shared with
 * the application, and can die.
 */
final class Watchdog {
  private static final int LOOKS_OF_GRACE = 2;
  private static final int LOOK_MILLIS = 50;

  private static final Runnable ROUNDS = Watchdog::makeRounds;

  // Guarded by the class. The list of those that are awake goes through themselves.
  private static boolean makingRounds;
  private static @Nullable Watchdog first;
  private @Nullable Watchdog next;

  private final Loop loop;
  private final boolean inRealTime;
  private final BooleanSupplier anyOpen;
  private final BooleanSupplier hasNoMoreToEnd;
  private final Runnable onHeldUp;
  private final AtomicBoolean awake = new AtomicBoolean();
  private final AtomicInteger looksSinceTick = new AtomicInteger();
  private volatile boolean loopMaySleep;

  /** It asks {@code hasNoMoreToEnd} only while the loop stands still, perhaps for good. */
  Watchdog(Loop loop, BooleanSupplier anyOpen, BooleanSupplier hasNoMoreToEnd, Runnable onHeldUp) {
    this.loop = loop;
    this.inRealTime = loop.runsByItself();
    this.anyOpen = anyOpen;
    this.hasNoMoreToEnd = hasNoMoreToEnd;
    this.onHeldUp = onHeldUp;
  }

  /** From any thread, once the operation counts as open. */
  void wake() {
    if (inRealTime && !awake.get() && awake.compareAndSet(false, true)) {
      try {
        enlist(this);
      } catch (OutOfMemoryError | StackOverflowError full) {
        awake.set(false);
        throw full;
      }
    }
  }

  /** After a {@linkplain Loop#tryVisit visit}, whose timers wait if no reply wakes the loop. */
  void wakeLoopIfStillOpen() {
    loopMaySleep = true;
  }

  void noteTick() {
    looksSinceTick.set(0);
  }

  private static synchronized void enlist(Watchdog awoken) {
    if (!makingRounds) {
      SpareThreads.POOL.execute(ROUNDS);
      makingRounds = true;
    }
    awoken.next = first;
    first = awoken;
  }

  private static synchronized @Nullable Watchdog takeAll() {
    Watchdog all = first;
    first = null;
    return all;
  }

  private static synchronized boolean needsAnotherRound() {
    makingRounds = first != null;
    return makingRounds;
  }

  private static void makeRounds() {
    do {
      SpareThreads.pause(LOOK_MILLIS);
      for (Watchdog one = takeAll(); one != null; ) {
        Watchdog following = one.next;
        one.next = null;
        if (one.look()) {
          enlist(one);
        }
        one = following;
      }
    } while (needsAnotherRound());
  }

  /** Says whether it stays awake. */
  private boolean look() {
    boolean heldUp = looksSinceTick.incrementAndGet() > LOOKS_OF_GRACE;
    if (!isNeeded(heldUp)) {
      noteTick();
      awake.set(false);
      return isNeeded(heldUp) && awake.compareAndSet(false, true);
    }
    try {
      if (heldUp) {
        SpareThreads.POOL.execute(onHeldUp); // Ending an operation runs its caller's code.
      }
      if (loopMaySleep) {
        loopMaySleep = false;
        loop.execute(() -> {});
      }
    } catch (OutOfMemoryError full) {
      loopMaySleep = true; // The next look tries again.
    }
    return true;
  }

  private boolean isNeeded(boolean heldUp) {
    return anyOpen.getAsBoolean() && !(heldUp && hasNoMoreToEnd.getAsBoolean());
  }
}
