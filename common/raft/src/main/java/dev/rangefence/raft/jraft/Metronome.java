package dev.rangefence.raft.jraft;

import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/**
 * A loop whose repeating timers all fire on one beat. A node has several for each replica, and on
 * their own each would wake the thread, and send its own packets. A timer's first run may come
 * early.
 */
final class Metronome implements Loop {
  static final Duration BEAT = Duration.ofMillis(50);

  private final class Repeat implements Timer {
    private final long beatsApart;
    private final Runnable task;
    private volatile boolean cancelled;

    Repeat(long beatsApart, Runnable task) {
      this.beatsApart = beatsApart;
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true;
      repeats.remove(this);
    }
  }

  private final Loop loop;
  private final List<Repeat> repeats = new CopyOnWriteArrayList<>();
  private final Timer timer;
  private long beats;

  Metronome(Loop loop) {
    this.loop = loop;
    this.timer = loop.every(BEAT, this::beat);
  }

  @Override
  public Timer every(Duration pause, Runnable task) {
    Repeat repeat = new Repeat(pause.dividedBy(BEAT), task);
    Invariant.check(BEAT.multipliedBy(repeat.beatsApart).equals(pause), "a pause is whole beats");
    repeats.add(repeat);
    return repeat;
  }

  /** Ends every repeating timer. */
  void stop() {
    timer.cancel();
  }

  @Override
  public Clock clock() {
    return loop.clock();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public boolean inLoop() {
    return loop.inLoop();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  private void beat() {
    beats++;
    for (Repeat repeat : repeats) {
      if (beats % repeat.beatsApart == 0 && !repeat.cancelled) {
        repeat.task.run();
      }
    }
  }
}
