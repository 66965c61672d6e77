package dev.rangefence.controller.witness;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.state.Command;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the database on which a recovery may go on (H9). The controllers have lost their mark, but
 * the cache servers have theirs. This must come before the fence, since that is a commit, and would
 * take the count of one that is missing.
 */
public final class DatabaseCheck {
  /** A cache server greets the controllers in turn, and waits up to 3 s for a dead one. */
  private static final Duration LISTENING = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(500);

  private final LeaderTerm term;
  private CommitMark heard = CommitMark.NONE;
  private @Nullable Instance lacking;
  private long lossAcceptedOn = Instance.NONE.id();
  private volatile @Nullable String objection;

  DatabaseCheck(LeaderTerm term) {
    this.term = term;
  }

  /** Notes what a cache server has acknowledged. */
  public void hear(CommitMark mark) {
    heard = heard.max(mark);
  }

  /** What the recovery waits for, if the database lacks commits. For any thread. */
  public @Nullable String objection() {
    return objection;
  }

  /** Null if there is no such loss. Otherwise it says how large it is, or gives it up. */
  public @Nullable AdminMessage acceptLoss(AdminMessage.AcceptLoss request) {
    if (lacking != null && lacking.id() != request.instance()) {
      return new AdminMessage.Loss(lacking.id(), Math.max(1, lacking.mark().commitsBehind(heard)));
    } else if (lacking != null) {
      lossAcceptedOn = lacking.id();
      noteLoss(null, null);
    }
    return lossAcceptedOn == Instance.NONE.id()
        ? null
        : new AdminMessage.NotYet("waiting for the recovery to end", true);
  }

  /** The instance whose loss the operator has accepted, which counts for one leader. */
  public long takeAcceptance() {
    long instance = lossAcceptedOn;
    lossAcceptedOn = Instance.NONE.id();
    return instance;
  }

  /** Fails if no database can be seen, and waits while the one that can lacks commits. */
  CompletableFuture<Instance> run(RestorableStore database) {
    CompletableFuture<Instance> fit = new CompletableFuture<>();
    term.after(LISTENING, () -> look(database, fit));
    return fit;
  }

  private void look(RestorableStore database, CompletableFuture<Instance> fit) {
    CommitMark wanted = heard; // Commits that come after the look would seem to be missing.
    database
        .lookAtLatest()
        .thenAcceptAsync(
            seen -> {
              noteLoss(null, null);
              if (!(seen instanceof Instance found)) {
                fit.completeExceptionally(
                    new IllegalStateException("the database cannot be used: " + seen));
              } else if (isFit(found, wanted)) {
                // The next leader may first meet a former primary, and must know better.
                term.commit(new Command.RaiseMark(found.mark().ofLastAdmission()))
                    .thenRun(() -> fit.complete(found));
              } else {
                term.after(PAUSE, () -> look(database, fit));
              }
            },
            term::soon);
  }

  private boolean isFit(Instance found, CommitMark wanted) {
    Sighting compared = found.inLifeOf(wanted);
    String lacks = found.id() == lossAcceptedOn ? null : compared.objection(wanted);
    if (lacks != null) {
      noteLoss(found, lacks + ". The recovery then goes on by itself");
    }
    return lacks == null;
  }

  private void noteLoss(@Nullable Instance on, @Nullable String why) {
    lacking = on;
    objection = why;
  }
}
