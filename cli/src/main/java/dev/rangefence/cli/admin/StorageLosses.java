package dev.rangefence.cli.admin;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Interval;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.store.directory.StorageAdmin;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The part of a recovery in which storage has lost something too, and an operator must agree. */
final class StorageLosses {
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final StorageAdmin storage;
  private final boolean withoutMissing;
  private final BooleanSupplier agrees;
  private final Set<String> printed = new LinkedHashSet<>();
  private boolean disputeAccepted;
  private List<Interval> agreed = List.of();
  private List<Interval> givenUp = List.of();
  private final Standstill standstill = new Standstill();

  StorageLosses(StorageAdmin storage, boolean withoutMissing, BooleanSupplier agrees) {
    this.storage = storage;
    this.withoutMissing = withoutMissing;
    this.agrees = agrees;
  }

  /** Returns once every position has its one owner, or {@code recovery} has ended. */
  void settleDuring(CompletableFuture<?> recovery) {
    while (!recovery.isDone()) {
      // On PostgreSQL nobody answers, and placement does not until the controllers have their id.
      CompletableFuture<Reconciliation> look =
          storage.reconcile(List.of(), false).exceptionally(_ -> null);
      CompletableFuture.anyOf(look, recovery).exceptionally(_ -> null).join();
      Reconciliation state = look.getNow(null);
      if (state != null && settle(state)) {
        return;
      }
      Waiting.sleep(PAUSE);
    }
  }

  boolean hasAsked() {
    return !agreed.isEmpty() || disputeAccepted;
  }

  boolean settle(Reconciliation state) {
    state.changes().stream().filter(printed::add).forEach(System.out::println);
    boolean inDoubt = !state.doubts().isEmpty();
    boolean lasting = standstill.hasLasted(state, System.nanoTime());
    if (state.isStuck() && (!inDoubt || lasting)) {
      if (state.mixesHistories() || (!withoutMissing && isDisputed(state))) {
        throw new CommandFailure(
            Exit.REFUSED,
            String.join("; ", state.doubts())
                + ". Nothing was deleted. Choose a history, as \"Two histories\" in deployment.md"
                + " says"
                + (state.mixesHistories()
                    ? ""
                    : ". To give those writes up, run it again with --without-missing"));
      } else if (inDoubt && !withoutMissing) {
        throw new CommandFailure(
            Exit.REFUSED,
            String.join("; ", state.doubts())
                + ". The recovery goes on once they are back. If their data is gone for good, or"
                + " there never was any, run it again with --without-missing");
      }
      state.doubts().stream().filter(printed::add).forEach(System.out::println);
      List<Interval> agreedBefore = agreed;
      requireConsent(state);
      boolean asked = askAboutDispute(state);
      // A group may have returned while a question was open, so only the next look counts.
      if (agreed.equals(agreedBefore) && !asked) {
        givenUp = agreed;
        storage.reconcile(givenUp, inDoubt).exceptionally(_ -> null).join();
      }
    }
    return state.done();
  }

  private static boolean isDisputed(Reconciliation state) {
    return state.doubts().contains(Reconciliation.DISPUTED);
  }

  /** Returns whether there was anything new to ask. */
  boolean askAboutDispute(Reconciliation state) {
    if (disputeAccepted || !isDisputed(state)) {
      return false;
    } else if (!agrees.getAsBoolean()) {
      throw new CommandFailure(Exit.REFUSED, "no write was given up, and no key is served");
    }
    disputeAccepted = true;
    return true;
  }

  /** What was given up, for the last line. */
  String summary() {
    return givenUp.isEmpty() ? "" : ", without " + Reconciliation.describe(givenUp);
  }

  void requireConsent(Reconciliation state) {
    List<Interval> unowned = state.unowned();
    if (unowned.contains(Interval.ALL) && !state.mayBeNew()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "no storage group answers: start its nodes. If every disk is gone, create the cluster"
              + " anew, and restore a backup");
    }
    if (unowned.stream().allMatch(gap -> agreed.stream().anyMatch(it -> it.contains(gap)))) {
      return;
    }
    System.out.printf(
        "No storage group has these positions, which hold %s:%n  %s%nGoing on gives their keys up:"
            + " they will read as absent until they are written again.%n",
        Reconciliation.describe(unowned),
        unowned.stream().map(Interval::toString).collect(Collectors.joining("\n  ")));
    if (!agrees.getAsBoolean()) {
      throw new CommandFailure(
          Exit.REFUSED, "no key was given up, and none is served until their disks are back");
    }
    agreed = unowned;
  }
}
