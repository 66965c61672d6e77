package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LeaseMessage.MapAt;
import dev.rangefence.control.lease.LeaseMessage.MapChanged;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.protocol.map.MapUpdate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the cache servers' maps current, at a bounded cost to the leader.
 *
 * <p>The two servers of a move hear of it at once, and the rest with their next renewal. When many
 * ranges change together, that would cost servers times ranges. So the leader has a budget, beyond
 * which it sends each server to a peer that has caught up, and the update spreads as a tree.
 */
final class MapFeed {
  private static final Duration BUDGET_PERIOD = Duration.ofMillis(100);

  /** About 12 MB a second. */
  private static final int CHANGES_PER_PERIOD = 50_000;

  /** An update this small costs less than a referral would. */
  private static final int FEW_CHANGES = 256;

  private static final int REFERRALS_PER_RENEWAL = 4;
  private static final int MAX_SOURCES = 1024;

  /** A takeover has a commit for each heir, so the more servers, the longer its news gathers. */
  private static final Duration PAUSE_PER_SERVER = Duration.ofMillis(1);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final Deque<ServerRecord> sources = new ArrayDeque<>();
  private int budget = CHANGES_PER_PERIOD;
  private boolean pushDue;

  MapFeed(LeaderTerm leaderTerm, ControllerState state, Leases leases) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
    leaderTerm.every(BUDGET_PERIOD, () -> budget = Math.min(budget, 0) + CHANGES_PER_PERIOD);
  }

  /**
   * For a process that is about to get its first welcome. It finds its peers only in a map, so it
   * would get none if the controllers failed just after that.
   */
  void introduce(ServerRecord server) {
    if (budget > 0) {
      send(server, state.maps().since(0));
    } else {
      refer(server);
    }
  }

  /** For a server that has just gained or lost a range. */
  void push(ServerRecord server) {
    if (budget > 0 && server.renewing && server.mapEpoch < state.epoch()) {
      send(server, state.maps().since(server.mapEpoch));
    }
  }

  /** For the end of an outage, which clients may hear of from any server. */
  void pushToAllSoon() {
    if (!pushDue) {
      pushDue = true;
      leaderTerm.after(
          PAUSE_PER_SERVER.multipliedBy(leases.all().size()),
          () -> {
            pushDue = false;
            leases.all().forEach(this::push);
          });
    }
  }

  /** For a server that has just renewed. */
  void catchUp(ServerRecord server) {
    push(server);
    if (server.mapEpoch < state.epoch()) {
      MapUpdate changes = state.maps().changesSince(server.mapEpoch, FEW_CHANGES);
      if (changes == null) {
        refer(server);
        return;
      }
      send(server, changes);
    }
    for (int i = 0; i < REFERRALS_PER_RENEWAL; i++) {
      sources.addFirst(server);
      if (sources.size() > MAX_SOURCES) {
        sources.removeLast();
      }
    }
  }

  private void send(ServerRecord server, MapUpdate update) {
    budget -= update.size();
    server.mapEpoch = update.toEpoch();
    server.send(new MapChanged(update));
  }

  private void refer(ServerRecord server) {
    ServerRecord source = sources.peekFirst();
    if (source != null && source.mapEpoch > server.mapEpoch) {
      sources.removeFirst();
      if (leases.isPresent(source)) {
        server.send(new MapAt(source.address()));
      }
    }
  }
}
