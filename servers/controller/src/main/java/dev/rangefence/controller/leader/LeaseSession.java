package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Hello;
import dev.rangefence.control.lease.LeaseMessage.Installed;
import dev.rangefence.control.lease.LeaseMessage.LeaseEnded;
import dev.rangefence.control.lease.LeaseMessage.NameTaken;
import dev.rangefence.control.lease.LeaseMessage.Prefetched;
import dev.rangefence.control.lease.LeaseMessage.Released;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.control.lease.LeaseMessage.Renewed;
import dev.rangefence.control.lease.LeaseMessage.WantTokens;
import dev.rangefence.control.lease.LeaseMessage.Welcome;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.LeaseHolder;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of one link from a cache server.
 *
 * <p>A term is counted from the moment that its request is read, and promised only after a majority
 * has confirmed, since that moment, that this controller leads (L2). The welcome is read off the
 * state in the same step that subscribes the link to later changes, so none is missed (L5).
 */
final class LeaseSession implements Receiver<LeaseMessage> {
  private final Leader leader;
  private final Link<LeaseMessage> link;
  private @Nullable ServerRecord server;
  private boolean closed;
  private boolean newProcess;

  LeaseSession(Leader leader, Link<LeaseMessage> link) {
    this.leader = leader;
    this.link = link;
  }

  @Override
  public void onMessage(long call, LeaseMessage message) {
    ServerRecord from = server;
    if (from == null) {
      if (message instanceof Hello hello) {
        onHello(call, hello);
      } else {
        link.close();
      }
      return;
    }
    switch (message) {
      case Renew renew -> onRenew(call, from, renew);
      case Prefetched prefetched -> leader.mover.onPrefetched(from, prefetched.interval());
      case Released released ->
          released.deeds().forEach(deed -> leader.mover.onReleased(deed, released.prompted()));
      case Installed installed ->
          installed
              .deeds()
              .forEach(deed -> {
                leader.mover.onInstalled(deed);
                leader.fencer.installed(deed);
              });
      case LeaseMessage.Serving serving -> serving.deeds().forEach(leader.mover::onServing);
      case WantTokens want -> leader.refresh(want.deeds(), want.above());
      case LeaseMessage.Acknowledged report -> {
        // Servers repeat it after each ruling, so a leader that cannot rule yet may drop it.
        if (leader.history != null) {
          leader.history.onAcknowledged(from, report);
        }
      }
      case LeaseMessage.Outlived _ -> {}
      case LeaseMessage.Closed(boolean on) -> from.closed = on;
      case LeaseMessage.Fronts _ -> leader.frontedPrefix.onConfirmed(from);
      case LeaseMessage.AwaitsAdmission _ -> {
        if (leader.history != null) {
          leader.history.onAwaitsAdmission();
        }
      }
      default -> link.close();
    }
  }

  private void onHello(long call, Hello hello) {
    if (!leader.upgrades.admits(link)) {
      return;
    }
    CacheServer self = hello.self();
    if (self.id() != CacheServer.NOBODY) {
      resume(call, self.id(), hello.nonce());
      return;
    }
    if (!leader.isVouched()) {
      link.close();
      return;
    }
    for (ServerRecord other : leader.leases.all()) {
      if ((other.name().equals(self.name()) || other.address().equals(self.address()))
          && leader.leases.isPresent(other)
          && holder(other.id(), hello.nonce()) == null) {
        link.send(call, new NameTaken(other.address()));
        if (!other.name().equals(self.name())) {
          other.send(new NameTaken(other.address())); // It may be the one that is wrong.
        }
        return;
      }
    }
    newProcess = hello.nonce() == Hello.firstNonce(Hello.processOf(hello.nonce()));
    Duration term = leader.settings.leaseTerm();
    leader
        .leaderTerm
        .commit(new Command.Join(self.name(), self.address(), self.zone(), hello.nonce(), term))
        .thenAccept(lease -> resume(call, lease, hello.nonce()));
  }

  private void resume(long call, long lease, long nonce) {
    ServerRecord known = leader.leases.get(lease);
    if (known == null || holder(lease, nonce) == null) {
      leader.leaderTerm.confirm(() -> link.send(call, new LeaseEnded()), link::close);
    } else if (leader.leases.renew(known)) {
      leader.leaderTerm.confirm(() -> welcome(call, known, nonce), link::close);
    } else {
      link.close();
    }
  }

  private void welcome(long call, ServerRecord known, long nonce) {
    LeaseHolder holder = holder(known.id(), nonce);
    if (closed || known.doomed || holder == null || !leader.upgrades.beforeWelcome(link)) {
      link.close();
      return;
    }
    if (known.link != null) {
      known.link.close();
    }
    server = known;
    known.link = link;
    known.renewing = false;
    known.mapEpoch = 0;
    known.closed = leader.state.closed();
    if (known.closed) {
      link.send(new LeaseMessage.Closed(true));
    }
    if (known.closed && leader.state.version().isAtLeast(ClusterVersion.V0_6)) {
      link.send(new LeaseMessage.Birth(leader.state.birth()));
    }
    if (leader.state.fronts()) {
      link.send(new LeaseMessage.Fronts());
    }
    if (newProcess) {
      leader.mapFeed.introduce(known);
    }
    List<Grant> grants =
        leader.state.ranges().ownedBy(known.id()).stream().map(leader.state::grantOf).toList();
    link.send(
        call,
        new Welcome(
            known.id(),
            term(),
            holder.changes(),
            grants,
            leader.leaderTerm.controllers(),
            leader.isVouchedEverywhere()));
    if (leader.history != null) {
      leader.history.onWelcome(known);
    }
  }

  private void onRenew(long call, ServerRecord from, Renew renew) {
    if (!leader.leases.renew(from)) {
      return;
    }
    leader.onRenewal(from, renew);
    leader.leaderTerm.confirmWithOthers(
        () -> {
          if (!from.doomed) {
            link.send(
                call,
                new Renewed(
                    term(),
                    leader.leaderTerm.controllers(),
                    leader.isVouchedEverywhere(),
                    leader.leaderTerm.applied()));
            leader.mapFeed.catchUp(from);
          }
        },
        link::close);
  }

  /**
   * A recovery may have replaced controllers that do not hear storage, so they promise nothing
   * (I6). The session goes on, since a database is admitted only with the servers' reports.
   */
  private Duration term() {
    return leader.hasHeardStorage.getAsBoolean()
        ? promisedTerm()
        : LeaseMessage.FENCE_GRACE.negated();
  }

  /** However long the lease's own term is. A cluster in this one's place cannot know that (I3). */
  private static Duration promisedTerm() {
    return ControllerSettings.MIN_TERM;
  }

  private @Nullable LeaseHolder holder(long lease, long nonce) {
    LeaseHolder holder = leader.state.holder(lease);
    return holder != null && holder.nonce() == nonce ? holder : null;
  }

  @Override
  public void onClosed(Closure why) {
    closed = true;
    leader.forget(link);
    if (server != null && link.equals(server.link)) {
      server.link = null;
    }
  }
}
