package dev.rangefence.raft;

import java.util.concurrent.CompletableFuture;

/**
 * Those outside a group who have acted on its answers, and remember the {@linkplain Replica#point
 * points} that came with them. A replica cannot tell a restart from a rollback of its disk, so when
 * it starts and no leader can admit it, it asks them before it votes (G9).
 */
@FunctionalInterface
public interface Witnesses {
  /** For a group whose answers nobody outside relies on. */
  Witnesses NONE = _ -> CompletableFuture.completedFuture(new Answer(LogPoint.START, 0));

  /** What the asker has found among its peers. */
  enum Occasion {
    /** Every voter's log is empty. It is a new group, unless a witness has heard of it. */
    FOUNDING,
    /**
     * Every voter, of two or more, has answered from a disk that seems current. Only a rollback of
     * most of them can have lost anything, so witnesses that are out of reach need not be awaited.
     */
    EVERY_VOTER_ANSWERED,
    /** A voter is missing, or there is only one. This must be answered in full, or not at all. */
    UNVOUCHED
  }

  /**
   * @param term before they answer, the witnesses promise to act on no answer from an earlier term,
   *     since a twin of the asker may still lead in one. Zero asks for no promise. Those who refuse
   *     a leader must {@linkplain Replica#notePromise tell it} the term.
   */
  record Question(Occasion occasion, long term) {}

  /**
   * @param acknowledged the highest point of any answer that was acted on, for a read or a write
   * @param promisedTerm the highest term of any question, this one included
   */
  record Answer(LogPoint acknowledged, long promisedTerm) {}

  /**
   * It is called on the replica's loop, and may complete on any thread. A replica has one question
   * open at a time. If that fails, its health check shows the message, and it asks again.
   */
  CompletableFuture<Answer> ask(Question question);
}
