package dev.rangefence.cache.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Holds answers back until the controllers have committed a level that covers them (H8). Only their
 * word lets an answer go. The timers here decide how soon a call fails, never that it succeeds.
 *
 * <p>A commit that they cannot record makes its keys unreadable until they can. So once they are
 * silent, the gate takes no further commit. {@link #whenRecorded} and {@link #isAnswering} are for
 * any thread, and the rest for the agent's loop.
 */
final class LevelRecorder implements Gate.Recorder {
  /** Far above a commit of the controllers. The writes of this span are at risk in an outage. */
  private static final Duration SILENCE = Duration.ofMillis(250);

  /** A store's calls end within a few seconds. This outlasts most elections. */
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private record Wait(CommitLevel level, CompletableFuture<Boolean> recorded) {}

  private final Loop loop;
  private final Runnable report;
  private final List<Wait> waits = new ArrayList<>();

  /** Counts are comparable only on one instance: after a rollback, other commits take them. */
  private long instance = Instance.NONE.id();

  private CommitLevel recorded = CommitLevel.NONE;
  private volatile boolean silent;

  /**
   * @param report sends the gate's level to the leader, unless it has been sent
   */
  LevelRecorder(Loop loop, Runnable report) {
    this.loop = loop;
    this.report = report;
  }

  @Override
  public synchronized CompletableFuture<Boolean> whenRecorded(long on, CommitLevel level) {
    if (!isAdmitted(on)) {
      return completedFuture(false);
    } else if (recorded.covers(level)) {
      return completedFuture(true);
    } else if (silent) {
      return completedFuture(false);
    } else if (waits.isEmpty() || !waits.getLast().level().equals(level)) {
      Wait wait = new Wait(level, new CompletableFuture<>());
      waits.add(wait);
      loop.execute(() -> begin(wait));
    }
    return waits.getLast().recorded();
  }

  @Override
  public boolean isAnswering() {
    return !silent;
  }

  void onRuled(Ruling ruling) {
    long next = ruling instanceof Ruling.Open open ? open.instance() : Instance.NONE.id();
    List<Wait> ended = List.of();
    synchronized (this) {
      silent = false;
      if (!isAdmitted(next)) {
        instance = next;
        recorded = CommitLevel.NONE;
        ended = take(_ -> true);
      }
    }
    ended.forEach(wait -> wait.recorded().complete(false));
  }

  void onRecorded(CommitLevel level) {
    List<Wait> ended;
    synchronized (this) {
      silent = false;
      recorded = recorded.max(level);
      ended = take(wait -> recorded.covers(wait.level()));
    }
    ended.forEach(wait -> wait.recorded().complete(true));
  }

  /** What waits already goes on waiting, since the next leader may be quick. */
  void onSilence() {
    silent = true;
  }

  void close() {
    onSilence();
    giveUp(_ -> true);
  }

  private boolean isAdmitted(long other) {
    return other == instance;
  }

  private void begin(Wait wait) {
    report.run();
    Timer silence = loop.schedule(SILENCE, this::onSilence);
    Timer deadline = loop.schedule(DEADLINE, () -> giveUp(wait::equals));
    wait.recorded()
        .thenRun(() -> {
          silence.cancel();
          deadline.cancel();
        });
  }

  private void giveUp(Predicate<Wait> ends) {
    take(ends).forEach(wait -> wait.recorded().complete(false));
  }

  private synchronized List<Wait> take(Predicate<Wait> ends) {
    List<Wait> ended = waits.stream().filter(ends).toList();
    waits.removeIf(ends);
    return ended;
  }
}
