package dev.rangefence.controller.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the cluster's version, and tells the cache servers (I10). A server that has yet to hear of
 * it only uses older formats for longer, so nothing waits for the news.
 */
final class Upgrades {
  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;

  Upgrades(LeaderTerm leaderTerm, ControllerState state, Leases leases) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
  }

  /** The controllers and the storage nodes must have been found up to date. */
  CompletableFuture<AdminMessage> finish() {
    for (ServerRecord server : leases.all()) {
      if (server.link == null) {
        return completedFuture(new AdminMessage.NotYet(server.name() + " is silent", false));
      } else if (server.link.peerVersion() != ClusterVersion.CURRENT) {
        return completedFuture(new AdminMessage.Refused(server.name() + " runs an older release"));
      }
    }
    return leaderTerm
        .commit(new Command.RaiseVersion(ClusterVersion.CURRENT))
        .thenApply(_ -> {
          leases.all().stream()
              .filter(server -> server.link != null && admits(server.link))
              .forEach(server -> server.send(new LeaseMessage.AtVersion(state.version())));
          return new AdminMessage.AtVersion(state.version());
        });
  }

  /** Says whether the server may be welcomed, and tells it what it must know first. */
  boolean beforeWelcome(Link<LeaseMessage> link) {
    boolean admitted = admits(link);
    if (admitted && state.version() != link.peerVersion()) {
      link.send(new LeaseMessage.AtVersion(state.version()));
    }
    return admitted;
  }

  /** If the server's release is too old, this says so and ends the link. */
  boolean admits(Link<LeaseMessage> link) {
    ClusterVersion version = state.version();
    if (!link.peerVersion().isAtLeast(version)) {
      link.send(new LeaseMessage.Halted("the cluster needs release " + version.label()));
      link.close();
      return false;
    }
    return true;
  }
}
