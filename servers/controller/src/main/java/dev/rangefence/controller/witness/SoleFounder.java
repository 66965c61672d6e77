package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.controller.state.Halt;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Witnesses;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a controller that is set up as the only one found its Raft groups, but only on storage that
 * has never been used, or to recover. The cluster may have grown since those settings were written,
 * and a founder that returns wiped must wait to be taken back in, not start a second group (I4).
 *
 * <p>Other questions need no answer from storage, since no leader acts before storage has vouched
 * for it: see {@link StorageWitness}.
 */
public final class SoleFounder implements Witnesses {
  private final StorageSurvey survey;
  private final Loop loop;
  private volatile boolean recovering;
  private volatile boolean storageUsed;

  /** {@code survey} belongs to {@code loop}. */
  public SoleFounder(StorageSurvey survey, Loop loop) {
    this.survey = survey;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Answer> ask(Question question) {
    if (question.occasion() != Occasion.FOUNDING || recovering) {
      return Witnesses.NONE.ask(question);
    }
    return completedFuture(question)
        .thenComposeAsync(_ -> survey.survey(null), loop)
        .thenCompose(found -> {
          storageUsed = found.used();
          return storageUsed
              ? CompletableFuture.failedFuture(new IllegalStateException(Halt.STATE_LOST.advice()))
              : Witnesses.NONE.ask(question);
        });
  }

  /** Whether founding was last refused because storage is in use. */
  public boolean isHeldBack() {
    return storageUsed;
  }

  public void allowRecovery() {
    recovering = true;
  }
}
