package dev.rangefence.cache.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Holds answers back until the controllers have committed a mark that covers them (H8). Once they
 * have let one wait in vain, none waits until they answer again, so writes go on without them.
 * {@link #whenRecorded} is for any thread, and the rest for the agent's loop.
 */
final class MarkRecorder implements Gate.Recorder {
  /** Short enough that a write which meets the start of an outage still ends in its time. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private record Wait(CommitMark mark, CompletableFuture<Boolean> recorded) {}

  private final Loop loop;
  private final Runnable report;
  private final List<Wait> waits = new ArrayList<>();

  /** Counts are comparable only on one instance: after a rollback, other commits take them. */
  private long instance = Instance.NONE.id();

  private CommitMark recorded = CommitMark.NONE;
  private boolean unheard;

  /**
   * @param report sends the gate's mark to the leader, unless it has been sent
   */
  MarkRecorder(Loop loop, Runnable report) {
    this.loop = loop;
    this.report = report;
  }

  @Override
  public synchronized CompletableFuture<Boolean> whenRecorded(long on, CommitMark mark) {
    if (on != instance) {
      return completedFuture(false);
    } else if (recorded.covers(mark) || unheard) {
      return completedFuture(recorded.covers(mark));
    } else if (waits.isEmpty() || !waits.getLast().mark().equals(mark)) {
      Wait wait = new Wait(mark, new CompletableFuture<>());
      waits.add(wait);
      loop.execute(() -> begin(wait));
    }
    return waits.getLast().recorded();
  }

  void onRuled(Ruling ruling) {
    long next = ruling instanceof Ruling.Open open ? open.instance() : Instance.NONE.id();
    List<Wait> ended = List.of();
    synchronized (this) {
      unheard = false;
      if (next != instance) {
        instance = next;
        recorded = CommitMark.NONE;
        ended = take(_ -> true);
      }
    }
    ended.forEach(wait -> wait.recorded().complete(false));
  }

  void onRecorded(CommitMark mark) {
    List<Wait> ended;
    synchronized (this) {
      unheard = false;
      recorded = recorded.max(mark);
      ended = take(wait -> recorded.covers(wait.mark()));
    }
    ended.forEach(wait -> wait.recorded().complete(true));
  }

  void giveUp() {
    List<Wait> ended;
    synchronized (this) {
      unheard = true;
      ended = take(_ -> true);
    }
    ended.forEach(wait -> wait.recorded().complete(false));
  }

  private void begin(Wait wait) {
    report.run();
    Timer patience = loop.schedule(PATIENCE, this::giveUp);
    wait.recorded().thenRun(patience::cancel);
  }

  private List<Wait> take(Predicate<Wait> ends) {
    List<Wait> ended = waits.stream().filter(ends).toList();
    waits.removeIf(ends);
    return ended;
  }
}
