package dev.rangefence.testkit;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Holds the JDK's one timer thread, as if a full heap had ended it. No test may run beside it. */
public final class HeldTimer implements AutoCloseable {
  private final Semaphore released = new Semaphore(0);

  public HeldTimer() {
    Semaphore held = new Semaphore(0);
    CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> {
          held.release();
          released.acquireUninterruptibly();
        });
    held.acquireUninterruptibly();
  }

  @Override
  public void close() {
    released.release();
  }
}
