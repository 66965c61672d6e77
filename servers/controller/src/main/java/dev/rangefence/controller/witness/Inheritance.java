package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.Loading;
import dev.rangefence.controller.leader.Charter;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.leader.StoredLoad;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.store.Store;
import dev.rangefence.store.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The step of a {@link Recovery} that gives the new controllers what the lost ones knew (I12), and
 * mends what storage has lost of it. It runs behind the fence, so nobody else writes. It may be
 * repeated.
 */
final class Inheritance {
  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Store store;
  private final StorageSurvey survey;
  private final Token fence;
  private final boolean foundedClosed;

  /**
   * @param foundedClosed whether storage's tokens say so
   */
  Inheritance(
      LeaderTerm leaderTerm,
      ControllerState state,
      Store store,
      StorageSurvey survey,
      Token fence,
      boolean foundedClosed) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.store = store;
    this.survey = survey;
    this.fence = fence;
    this.foundedClosed = foundedClosed;
  }

  /**
   * @param sharder the setting, for when neither storage nor the log knows of the switch
   */
  CompletableFuture<Void> take(boolean sharder) {
    // This release runs beside none before 0.5.0, which keeps no charter.
    List<Command> assumed =
        List.of(
            new Command.RaiseVersion(ClusterVersion.V0_5),
            new Command.SetSharder(state.hasBegun() ? state.sharderOn() : sharder));
    return Charter.newestIn(store)
        .thenApply(found -> found.map(Charter::clauses).orElse(assumed))
        .thenCompose(clauses ->
            all(clauses.stream()
                    .filter(clause -> !(clause instanceof Command.SetClosed))
                    .map(leaderTerm::commit))
                .thenCompose(_ -> all(Stream.of(takeOpening(clauses), takeReservation()))));
  }

  /** Any one sign of the opening settles it, since nothing closes a cluster again (I9). */
  private CompletableFuture<Void> takeOpening(List<Command> clauses) {
    boolean knownOpen =
        (state.hasBegun() && !state.closed()) || clauses.contains(new Command.SetClosed(false));
    return StoredLoad.read(store)
        .thenCompose(load -> {
          boolean loaded = foundedClosed || state.closed() || load == StoredLoad.BEGUN;
          boolean closed = loaded && !knownOpen && load != StoredLoad.OPENED;
          return leaderTerm
              .commit(new Command.SetClosed(closed))
              .thenCompose(_ -> closed ? voidReadBacks() : endLoads());
        });
  }

  /** A group that has gone back may be from before the end of the load (I11). */
  private CompletableFuture<Void> endLoads() {
    return foundedClosed && state.version().isAtLeast(ClusterVersion.V0_6)
        ? survey.endLoads().thenAcceptAsync(_ -> {}, leaderTerm::soon)
        : completedFuture(null);
  }

  /** The key and the charter restore each other. Backups have only the key (F11). */
  private CompletableFuture<Void> takeReservation() {
    return store
        .read(Fronted.RESERVATION)
        .thenCompose(key ->
            key.value() == null
                ? write(Fronted.RESERVATION, state.fronts() ? Fronted.RESERVED : null)
                : leaderTerm.commit(new Command.ReserveFronted()).thenAccept(_ -> {}));
  }

  /**
   * Storage may have given up keys that a loader has already read back. That run opens the cluster
   * on condition of the banners' versions, so each banner that is left gets a new one.
   */
  private CompletableFuture<Void> voidReadBacks() {
    return all(
        Loading.BANNERS.stream()
            .map(
                banner -> store.read(banner).thenCompose(stored -> write(banner, stored.value()))));
  }

  /** Does nothing without a value. */
  private CompletableFuture<Void> write(Key key, @Nullable Bytes value) {
    if (value == null) {
      return completedFuture(null);
    }
    return store
        .write(key, Version.of(fence, 1), value)
        .thenAccept(result -> {
          if (!(result instanceof WriteResult.Applied)) {
            throw new IllegalStateException("storage did not take a write: " + result);
          }
        });
  }

  private static CompletableFuture<Void> all(Stream<CompletableFuture<?>> each) {
    return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new));
  }
}
