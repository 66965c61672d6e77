package dev.rangefence.raft.history;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses;
import java.util.concurrent.CompletableFuture;

/** Stands between the group and its clients, as the cache servers do, and is always in reach. */
final class Witness implements Witnesses {
  private LogPoint acknowledged = LogPoint.START;
  private long promisedTerm;
  private boolean blind;

  /** Whether a client may be given an answer that came with {@code point}. */
  synchronized boolean accepts(LogPoint point) {
    if (point.term() < promisedTerm && !blind) {
      return false;
    }
    acknowledged = acknowledged.max(point);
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
      return CompletableFuture.completedFuture(new Answer(LogPoint.START, promisedTerm));
    }
    promisedTerm = Math.max(promisedTerm, question.term());
    return CompletableFuture.completedFuture(new Answer(acknowledged, promisedTerm));
  }
}
