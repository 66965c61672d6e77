package dev.rangefence.raft.history;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Witnesses;
import java.util.concurrent.CompletableFuture;

/** Stands between the group and its clients, as the cache servers do, and is always in reach. */
final class Witness implements Witnesses {
  private LogPosition acknowledged = LogPosition.START;
  private long promisedTerm;
  private boolean blind;

  /** Whether a client may be given an answer that came with {@code position}. */
  synchronized boolean accepts(LogPosition position) {
    if (position.term() < promisedTerm && !blind) {
      return false;
    }
    acknowledged = acknowledged.max(position);
    return true;
  }

  synchronized long promisedTerm() {
    return promisedTerm;
  }

  /**
   * A blind witness refuses nothing and agrees with everybody, which leaves the group to itself.
   */
  synchronized void blind(boolean blind) {
    this.blind = blind;
  }

  @Override
  public synchronized CompletableFuture<Answer> ask(Question question) {
    if (blind) {
      return CompletableFuture.completedFuture(new Answer(LogPosition.START, promisedTerm));
    }
    promisedTerm = Math.max(promisedTerm, question.term());
    return CompletableFuture.completedFuture(new Answer(acknowledged, promisedTerm));
  }
}
