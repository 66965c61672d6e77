package dev.rangefence.raft;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The few milliseconds for which a leader knows, without asking, that it has no successor (G14). On
 * the replica's loop.
 *
 * <p>A barrier that passes, or a command that is applied, shows that a majority had voted for
 * nobody else when it began. So a successor needs a vote that is cast after that, and it counts a
 * vote only {@link #SUCCESSION} after receiving it. This relies on the bound on clock drift, and on
 * one of the two clocks going on while the machine is suspended.
 */
public final class LeaderLease {
  /** How long a candidate waits before it counts a vote. It allows for clocks that err by 10%. */
  public static final Duration SUCCESSION = Duration.ofMillis(25);

  private static final long TERM_MILLIS = 20;
  private static final long TERM_NANOS = Duration.ofMillis(TERM_MILLIS).toNanos();

  /** Both clocks, at the beginning of something that may prove the lead. */
  public record Start(long nanos, long wallMillis) {}

  private final Clock clock;
  private final Supplier<CompletableFuture<Boolean>> barrier;
  private @Nullable Start proven;
  private boolean renewing;

  /**
   * @param barrier starts a barrier, which tells {@link #prove} if it passes
   */
  public LeaderLease(Clock clock, Supplier<CompletableFuture<Boolean>> barrier) {
    this.clock = clock;
    this.barrier = barrier;
  }

  public Start start() {
    return new Start(clock.nanos(), clock.wallMillis());
  }

  /** A majority has heeded this leader, in its present term, since {@code start}. */
  public void prove(Start start) {
    if (proven == null || start.nanos() - proven.nanos() > 0) {
      proven = start;
    }
  }

  /** A lease that is used in its second half is renewed, so an idle group sends nothing for it. */
  public boolean use() {
    Start since = proven;
    if (since == null || hasRunOut(since)) {
      return false;
    }
    if (!renewing && clock.nanos() - since.nanos() > TERM_NANOS / 2) {
      renewing = true;
      barrier.get().thenRun(() -> renewing = false);
    }
    return true;
  }

  private boolean hasRunOut(Start since) {
    return clock.nanos() - since.nanos() >= TERM_NANOS
        || clock.wallMillis() - since.wallMillis() >= TERM_MILLIS;
  }

  /** The replica has stopped leading. */
  public void end() {
    proven = null;
  }
}
