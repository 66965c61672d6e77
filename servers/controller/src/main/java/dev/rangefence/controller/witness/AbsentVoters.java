package dev.rangefence.controller.witness;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a rollback of one controller from a restore of all. If a leader is older than storage and
 * was elected while a voter was away, that voter probably had the newer log, which its return
 * overwrites. Once every voter is back, a recovery needs no operator, unless other controllers have
 * taken over. A wrong guess costs only time, since a recovery is always safe (I6).
 */
public final class AbsentVoters {
  private static final long ABSENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private CompletableFuture<Void> allPresent = new CompletableFuture<>();
  private long leadingSinceNanos;
  private boolean oneWasAway;

  public AbsentVoters(Clock clock) {
    this.clock = clock;
  }

  /** {@code everyVoterFollows} completes once each has answered this leader. */
  public void onLead(CompletableFuture<Void> everyVoterFollows) {
    allPresent = everyVoterFollows;
    leadingSinceNanos = clock.nanos();
  }

  /** Whether a voter is away, or was for long. */
  public boolean missedOne() {
    return oneWasAway || !allPresent.isDone();
  }

  /** Storage has vouched for some leader, so earlier absences cost nothing. */
  public void forget() {
    oneWasAway = false;
  }

  /**
   * Whether a voter was away and all are back. A leader that is not vouched for asks this often.
   */
  public boolean haveReturned() {
    oneWasAway |= !allPresent.isDone() && clock.nanos() - leadingSinceNanos > ABSENCE_NANOS;
    return oneWasAway && allPresent.isDone();
  }
}
