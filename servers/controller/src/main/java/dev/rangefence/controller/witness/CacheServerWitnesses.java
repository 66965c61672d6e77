package dev.rangefence.controller.witness;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Witnesses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a starting controller back while a voter is missing and a cache server remembers more of
 * the log than those who are present (G9). Cache servers without a leader greet every controller in
 * turn.
 *
 * <p>No safety rests on this, since storage vouches for each leader: see {@link StorageWitness}.
 * But a leader that is elected from a rolled-back log overwrites the missing voter's, and the
 * cluster then needs 'recover', where waiting for that voter needs nobody. It lives on the
 * controller's loop.
 */
public final class CacheServerWitnesses implements Witnesses {
  /** Long enough for a server to come round to this controller. */
  private static final long LISTENING_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final long startNanos;
  private LogPosition furthest = LogPosition.START;
  private long heardNanos;

  public CacheServerWitnesses(Clock clock) {
    this.clock = clock;
    this.startNanos = clock.nanos();
  }

  /** Takes what a server's greeting says that it has seen. */
  public void hear(LeaseMessage.LogEntry seen) {
    LogPosition position = new LogPosition(seen.raftTerm(), seen.index());
    if (position.reaches(remembered())) {
      furthest = position;
      heardNanos = clock.nanos();
    }
  }

  @Override
  public CompletableFuture<Answer> ask(Question question) {
    if (question.occasion() != Occasion.UNVOUCHED) {
      return Witnesses.NONE.ask(question);
    }
    return remembered().equals(LogPosition.START) && clock.nanos() - startNanos < LISTENING_NANOS
        ? CompletableFuture.failedFuture(new IllegalStateException("listening for cache servers"))
        : CompletableFuture.completedFuture(new Answer(remembered(), 0));
  }

  private LogPosition remembered() {
    return clock.nanos() - heardNanos < MEMORY_NANOS ? furthest : LogPosition.START;
  }
}
