package dev.rangefence.controller.witness;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.state.Command;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that nothing is left of the leases that lost controllers granted (I6).
 *
 * <p>First it raises every guard to a fence above all of storage's tokens. That stops the writes of
 * former owners, and halts any former controller that still runs, at its next look at storage. Then
 * it waits for the longest term that a lease can have: a former owner may be cut off, and serves
 * hits until its lease runs out. Those hits stay right, since nobody can write meanwhile.
 *
 * <p>Once the fence is in, {@link Inheritance} takes from storage what the lost controllers knew.
 */
final class Recovery implements GuardInstaller.Listener {
  /**
   * An owner stops after nine tenths of a term, which leaves room for drift and one more look. This
   * also outlasts controllers that cannot look: their {@link StorageContact}, then one promised
   * term with its grace, and drift.
   */
  private static final Duration WAIT = ControllerSettings.MAX_TERM.plusMillis(1500);

  private final LeaderTerm leaderTerm;
  private final Store store;
  private final Token fence;
  private final Supplier<CompletableFuture<Void>> inheritance;
  private final DatabaseCheck check;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private GuardInstaller.@Nullable Install install;
  private String progress = "waiting for storage to fence every former owner";

  Recovery(
      LeaderTerm leaderTerm,
      Store store,
      Token fence,
      Supplier<CompletableFuture<Void>> inheritance,
      DatabaseCheck check) {
    this.inheritance = inheritance;
    this.check = check;
    this.leaderTerm = leaderTerm;
    this.store = store;
    this.fence = fence;
  }

  /** Fails if some other controller has outranked the fence. It can then be tried again. */
  CompletableFuture<Void> outlastEarlierLeases() {
    if (store instanceof RestorableStore database) {
      check
          .run(database)
          .thenCompose(found -> endAdmission(database, found))
          .whenComplete((seen, failure) -> {
            if (seen instanceof Instance instance) {
              // The ruling on it follows once the controllers work again.
              database
                  .gate()
                  .follow(new Ruling.Open(instance.id(), instance.level().ofLastAdmission()));
              fence();
            } else {
              done.completeExceptionally(
                  failure != null
                      ? failure
                      : new IllegalStateException("the database cannot be used: " + seen));
            }
          });
    } else {
      fence();
    }
    return done;
  }

  /**
   * The fence would otherwise take the count of a commit that only an absent server knows of (H10).
   */
  private CompletableFuture<Sighting> endAdmission(RestorableStore database, Instance found) {
    return database
        .admitBefore(found.id(), found.level().life(), fence)
        .thenApplyAsync(seen -> seen, leaderTerm::soon);
  }

  String progress() {
    return progress;
  }

  void cancel() {
    if (install != null) {
      install.cancel();
    }
  }

  private void fence() {
    install =
        new GuardInstaller(leaderTerm.loop(), store, this)
            .install(new Deed(Interval.ALL, fence), HolderId.NOBODY);
  }

  @Override
  public void installed(Deed deed, Token replaced) {
    progress = "waiting " + WAIT.toSeconds() + " s for every earlier lease to end";
    if (store instanceof RestorableStore database) {
      // A copy with the same admission lacks the fence, so no later leader takes it for this one.
      leaderTerm.commit(new Command.RaiseLevel(database.gate().level()));
    }
    CompletableFuture<Void> noted = inheritance.get();
    leaderTerm.after(WAIT, () -> noted.thenRun(() -> done.complete(null)));
    noted.exceptionally(failure -> {
      done.completeExceptionally(failure);
      return null;
    });
  }

  @Override
  public void outranked(Deed deed, Token above) {
    done.completeExceptionally(
        new IllegalStateException("other controllers are still issuing tokens"));
  }

  /** A database that has restarted since the look takes nothing until it is looked at again. */
  @Override
  public void unanswered(long position) {
    cancel();
    done.completeExceptionally(new IllegalStateException("storage does not answer"));
  }
}
