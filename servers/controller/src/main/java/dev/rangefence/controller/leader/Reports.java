package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ClusterStatus.HotKey;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.controller.leader.Mover.Move;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Range;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/** Describes the cluster for the admin API. */
final class Reports {
  private static final int MAX_HOT_KEYS = 16;
  private static final Duration LONGEST_MOVE = Duration.ofSeconds(5);

  private final Leader leader;
  private final ControllerState state;

  Reports(Leader leader) {
    this.leader = leader;
    this.state = leader.state;
  }

  RangeInfo describe(Range range) {
    CacheServer owner = state.server(range.shownOwner());
    return new RangeInfo(
        range.interval(),
        owner == null ? null : owner.name(),
        range.shownToken(),
        !leader.mover.isAtRest(range),
        leader.loads.of(range));
  }

  ClusterStatus status() {
    SequencedMap<String, ServerRecord> newest = new LinkedHashMap<>();
    leader.leases.all().forEach(server -> newest.putLast(server.name(), server));
    return new ClusterStatus(
        leader.self.address(),
        leader.leaderTerm.controllers(),
        newest.values().stream().map(this::describe).toList(),
        state.ranges().size(),
        unsettled(),
        (int) leader.mover.all().stream().filter(this::isOnItsWay).count(),
        state.moves(),
        state.expiredLeases(),
        state.epoch(),
        state.sharderOn(),
        hotKeys());
  }

  private ClusterStatus.Server describe(ServerRecord server) {
    return new ClusterStatus.Server(
        server.name(),
        server.address(),
        leader.leases.stateOf(server),
        state.ranges().ownedBy(server.id()).size(),
        server.relieved,
        server.report.total(),
        leader.leases.timeLeft(server));
  }

  /** It is asked most when the leader is busiest, so it visits only the ranges that are moving. */
  int unsettled() {
    RangeTable ranges = state.ranges();
    Set<Long> present = new HashSet<>();
    int settled = 0;
    for (ServerRecord server : leader.leases.all()) {
      if (leader.leases.isPresent(server)) {
        present.add(server.id());
        settled += ranges.fencedOf(server.id());
      }
    }
    for (Move move : leader.mover.all()) {
      settled -= present.contains(move.from) && ranges.at(move.interval.first()).isFenced() ? 1 : 0;
    }
    return ranges.size() - settled;
  }

  private boolean isOnItsWay(Move move) {
    ServerRecord from = leader.leases.get(move.from);
    return from != null
        && leader.leases.isPresent(from)
        && !leader.leaderTerm.passed(LONGEST_MOVE, move.startNanos);
  }

  private List<HotKey> hotKeys() {
    return leader.leases.all().stream()
        .filter(leader.leases::isPresent)
        .flatMap(server ->
            server.report.hot().stream()
                .map(hot -> new HotKey(hot.position(), server.name(), hot.load())))
        .sorted(Comparator.comparingDouble(HotKey::load).reversed())
        .limit(MAX_HOT_KEYS)
        .toList();
  }
}
