package dev.rangefence.core.time;

import java.time.Duration;

/** A timer that sets itself again each time that it fires. */
final class RepeatingTimer implements Timer {
  private final Loop loop;
  private final Duration pause;
  private final Runnable task;
  private volatile boolean cancelled;

  RepeatingTimer(Loop loop, Duration pause, Runnable task) {
    this.loop = loop;
    this.pause = pause;
    this.task = task;
  }

  Timer arm() {
    loop.schedule(pause, this::fire);
    return this;
  }

  private void fire() {
    if (!cancelled) {
      arm();
      task.run();
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
  }
}
