package dev.rangefence.raft.jraft;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.Witnesses;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Stands for everyone who acts on a test group's answers. */
final class TestWitness implements Witnesses {
  volatile boolean reachable = true;
  private LogPoint acknowledged = LogPoint.START;
  private long promisedTerm;

  @Override
  public synchronized CompletableFuture<Answer> ask(Question question) {
    if (reachable) {
      promisedTerm = Math.max(promisedTerm, question.term());
    } else if (question.occasion() != Occasion.EVERY_VOTER_ANSWERED) {
      return CompletableFuture.failedFuture(new IOException("the witness is out of reach"));
    }
    return CompletableFuture.completedFuture(
        reachable ? new Answer(acknowledged, promisedTerm) : new Answer(LogPoint.START, 0));
  }

  synchronized void remember(LogPoint only) {
    acknowledged = only;
  }

  synchronized Answer state() {
    return new Answer(acknowledged, promisedTerm);
  }

  synchronized void goBackTo(Answer state) {
    acknowledged = state.acknowledged();
    promisedTerm = state.promisedTerm();
  }

  /** Whether what {@code leader} has just answered may be acted on. */
  synchronized boolean accepts(Replica<?, ?> leader) {
    LogPoint point = leader.point();
    if (point.term() < promisedTerm) {
      leader.notePromise(promisedTerm);
      return false;
    }
    acknowledged = acknowledged.max(point);
    return true;
  }
}
