package dev.rangefence.controller.witness;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a starting controller back while a voter is missing and some other node remembers more of
 * the log than those who are present (G9). Storage nodes keep a point on disk, and show it to every
 * controller. Cache servers keep one in memory, and greet each in turn while none leads.
 *
 * <p>No safety rests on this, since storage vouches for each leader: see {@link StorageWitness}.
 * But a leader that is elected from a rolled-back log overwrites the missing voter's, and the
 * controllers must then be rebuilt. Any thread may call it.
 */
public final class LogWitnesses implements Witnesses {
  /** Long enough for a server to come round to this controller. */
  private static final long LISTENING_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final long startNanos;
  private LogPoint furthest = LogPoint.START;
  private long heardNanos;

  public LogWitnesses(Clock clock) {
    this.clock = clock;
    this.startNanos = clock.nanos();
  }

  /** Takes what one node remembers. */
  public synchronized void hear(LogPoint point) {
    if (point.reaches(remembered())) {
      furthest = point;
      heardNanos = clock.nanos();
    }
  }

  @Override
  public synchronized CompletableFuture<Answer> ask(Question question) {
    if (question.occasion() != Occasion.UNVOUCHED) {
      return Witnesses.NONE.ask(question);
    }
    return remembered().equals(LogPoint.START) && clock.nanos() - startNanos < LISTENING_NANOS
        ? CompletableFuture.failedFuture(new IllegalStateException("listening for the other nodes"))
        : CompletableFuture.completedFuture(new Answer(remembered(), 0));
  }

  private LogPoint remembered() {
    return clock.nanos() - heardNanos < MEMORY_NANOS ? furthest : LogPoint.START;
  }
}
