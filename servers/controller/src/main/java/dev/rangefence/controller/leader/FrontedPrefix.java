package dev.rangefence.controller.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import java.util.concurrent.CompletableFuture;

/**
 * Reserves the keys under {@code sql/} for fronted tables, and tells the cache servers (F10). A
 * reservation never ends. So one server's word restores it to controllers that have lost it.
 */
final class FrontedPrefix {
  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;

  FrontedPrefix(LeaderTerm leaderTerm, ControllerState state, Leases leases) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
  }

  /** Is done once every server has confirmed it, or lost its lease. */
  CompletableFuture<AdminMessage> reserve() {
    return commit()
        .thenApply(_ ->
            leases.all().stream()
                .filter(server -> !server.fronts)
                .findFirst()
                .<AdminMessage>map(it -> new NotYet(it.name() + " has not heard of it", true))
                .orElseGet(AdminMessage.Done::new));
  }

  void onConfirmed(ServerRecord server) {
    server.fronts = true;
    commit();
  }

  private CompletableFuture<Void> commit() {
    return state.fronts()
        ? completedFuture(null)
        : leaderTerm
            .commit(new Command.ReserveFronted())
            .thenRun(() -> leases.all().forEach(it -> it.send(new LeaseMessage.Fronts())));
  }
}
