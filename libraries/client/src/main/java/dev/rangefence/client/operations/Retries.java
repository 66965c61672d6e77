package dev.rangefence.client.operations;

import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds attempts until they are worth making again. Each belongs to an open operation, which bounds
 * their number, and does nothing once that has ended.
 */
public final class Retries {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(1280);

  private final Loop loop;
  private List<Runnable> parked = new ArrayList<>();

  public Retries(Loop loop) {
    this.loop = loop;
  }

  /** For an attempt that has nowhere to go: waits for the next {@link #release}. */
  public void park(Runnable attempt) {
    parked.add(attempt);
  }

  /** For an attempt that a server turned away: waits twice as long each time, up to 1.3 s. */
  public void backOff(int earlierRefusals, Runnable attempt) {
    Backoff backoff = new Backoff(FIRST_PAUSE, LONGEST_PAUSE).after(earlierRefusals);
    loop.schedule(backoff.nextNanos(loop.random()), attempt);
  }

  public boolean anyParked() {
    return !parked.isEmpty();
  }

  /** Runs the parked attempts in a task of their own, since they may park again. */
  public void release() {
    if (anyParked()) {
      List<Runnable> due = parked;
      parked = new ArrayList<>();
      loop.execute(() -> due.forEach(Runnable::run));
    }
  }
}
