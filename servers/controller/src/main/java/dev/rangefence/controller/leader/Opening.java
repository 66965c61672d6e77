package dev.rangefence.controller.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Opens a closed cluster once a loader's banner in storage says so, and tells the servers (I9).
 *
 * <p>A server takes a loader's writes until it hears that the cluster is open. So no server may be
 * granted a range without that news, once another may have acted on it. Hence the news goes out
 * before any later grant. And a leader whose log says "closed" grants nothing until storage has
 * confirmed that, since the log may be an old copy.
 */
final class Opening {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final Store store;
  private boolean closed;

  Opening(LeaderTerm leaderTerm, ControllerState state, Leases leases, Store store) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
    this.store = store;
    this.closed = state.closed();
  }

  /** Runs {@code task} once the log is known not to lag behind storage's banners. */
  void whenConfirmed(Runnable task) {
    if (!state.closed()) {
      task.run();
      return;
    }
    followBanners()
        .whenComplete((_, failure) -> {
          if (failure == null) {
            task.run();
          } else {
            leaderTerm.after(RETRY_PAUSE, () -> whenConfirmed(task));
          }
        });
  }

  /** Is done once every server that was told "closed" has heard the news, or lost its lease. */
  CompletableFuture<AdminMessage> open() {
    if (!state.closed()) {
      return completedFuture(spread());
    }
    return followBanners()
        .handle((_, failure) -> {
          if (failure != null) {
            return new NotYet("storage does not answer the controllers", false);
          }
          return state.closed()
              ? new AdminMessage.Refused("storage has no record that the load has ended")
              : spread();
        });
  }

  private CompletableFuture<?> followBanners() {
    return StoredLoad.read(store)
        .handleAsync(
            (load, failure) -> {
              if (failure != null) {
                return CompletableFuture.<Long>failedFuture(failure);
              }
              return load == StoredLoad.OPENED
                  ? leaderTerm.commit(new Command.SetClosed(false))
                  : completedFuture(0L);
            },
            leaderTerm::soon)
        .thenCompose(committed -> committed);
  }

  private AdminMessage spread() {
    return leases.all().stream()
        .filter(server -> server.closed)
        .findFirst()
        .<AdminMessage>map(server -> new NotYet(server.name() + " has not heard of it", true))
        .orElseGet(AdminMessage.Done::new);
  }

  void onApplied() {
    if (closed && !state.closed()) {
      leases.all().forEach(server -> server.send(new LeaseMessage.Closed(false)));
    }
    closed = state.closed();
  }
}
