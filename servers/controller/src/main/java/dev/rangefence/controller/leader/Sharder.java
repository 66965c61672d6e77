package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.LoadReport.PositionLoad;
import dev.rangefence.controller.state.Range;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.core.Interval;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Splits, moves and merges ranges by their load.
 *
 * <p>Each round it gives every hot key a range of its own, and moves the busiest ranges that fit
 * from overloaded servers to the idlest. If none fits, it splits the busiest at its median. A
 * server that stays underused gets ranges from the busiest in the same way. Pieces that have cooled
 * are merged again. The thresholds lie far apart, so that noise causes no moves.
 */
final class Sharder {
  /** Nobody waits for the controller's own moves, so their targets get time to prefetch. */
  static final Duration PATIENCE = Duration.ofMillis(200);

  /** Two load reports, so that a round sees what the last one did. */
  static final Duration ROUND = Duration.ofSeconds(4);

  /**
   * A move ends a range's read leases, so the range is busy until clients have them again. Moving
   * it for that load would go on for ever.
   */
  private static final Duration SETTLING = Duration.ofMinutes(2);

  /**
   * A hot key that clients have leased looks cold. A merge would end those leases (C12), and make
   * it hot again.
   */
  private static final Duration ISOLATION = Duration.ofMinutes(10);

  /** A server with fewer operations a second than this needs no relief. */
  private static final double BUSY = 1000;

  // Shares of the mean load of a server.
  private static final double OVERLOADED = 1.2;
  private static final double BESIDE_A_HOT_KEY = 0.3;
  private static final double HOT_KEY = 0.25;
  private static final double COLD_RANGE = 0.05;
  private static final double WORTH_MOVING = 0.002;

  /** Of the median load. */
  private static final double UNDERUSED = 0.75;

  /** A shorter surge would be over before its moves had paid. */
  private static final int ROUNDS_TO_ACT = 4;

  private static final int MAX_SERVERS_RELIEVED = 32;
  private static final int MAX_MOVES_PER_SERVER = 16;
  private static final int MAX_MERGES = 32;
  private static final int MAX_RANGES_SEARCHED = 4096;

  private final Leader leader;
  private final RangeTable ranges;
  private final Map<Interval, Long> movedInRound = new HashMap<>();
  private final Map<Interval, Long> hotInRound = new HashMap<>();

  /** In how many rounds in a row each position has been hot. */
  private Map<Long, Integer> hotRounds = Map.of();

  private long rounds;
  private long mergeCursor = Long.MIN_VALUE;

  Sharder(Leader leader) {
    this.leader = leader;
    this.ranges = leader.state.ranges();
  }

  static boolean isAboveMean(ServerRecord server, double meanLoad) {
    return server.load > Math.max(meanLoad, BUSY / 2);
  }

  void round() {
    rounds++;
    movedInRound.values().removeIf(round -> rounds - round > SETTLING.dividedBy(ROUND));
    hotInRound.values().removeIf(round -> rounds - round > ISOLATION.dividedBy(ROUND));
    List<ServerRecord> servers = leader.leases.inState(State.UP);
    if (!leader.state.sharderOn() || servers.isEmpty()) {
      return;
    }
    double mean = servers.stream().mapToDouble(server -> server.load).average().orElse(0);
    Map<Long, Integer> hotBefore = hotRounds;
    hotRounds = new HashMap<>();
    List<ServerRecord> busy =
        servers.stream()
            .filter(server -> server.load >= BUSY && servers.size() > 1)
            .filter(server -> !isolateHotKeys(server, mean, hotBefore))
            .sorted(Comparator.<ServerRecord>comparingDouble(t -> t.steadyLoad).reversed())
            .toList();
    double steadyMean = servers.stream().mapToDouble(t -> t.steadyLoad).average().orElse(0);
    for (ServerRecord server : servers) {
      boolean overloaded =
          isOverloaded(server, server.report.total(), mean)
              && server.steadyLoad > OVERLOADED * steadyMean;
      server.overloadedRounds = overloaded ? server.overloadedRounds + 1 : 0;
    }
    Stream.concat(
            busy.stream().filter(server -> server.overloadedRounds >= ROUNDS_TO_ACT),
            busy.stream()
                .filter(server -> server.steadyLoad <= OVERLOADED * steadyMean)
                .limit(countUnderused(servers)))
        .limit(MAX_SERVERS_RELIEVED)
        .toList()
        .forEach(server -> relieve(server, servers, mean));
    mergeCold(COLD_RANGE * Math.max(mean, BUSY));
  }

  /** A hot key raises the mean, and would make ordinary servers look underused beside that. */
  private long countUnderused(List<ServerRecord> servers) {
    double median =
        servers.stream().mapToDouble(t -> t.steadyLoad).sorted().toArray()[servers.size() / 2];
    return servers.stream()
        .filter(server -> Math.max(server.load, server.steadyLoad) < UNDERUSED * median)
        .filter(this::hasRoom)
        .count();
  }

  /** A server that is behind answers little, and so only looks idle. */
  private boolean hasRoom(ServerRecord server) {
    return leader.leases.takesMoves(server) && !server.paced && !Pace.lags(server);
  }

  /** Beside a key that is too hot for any server, moving the last quiet ranges would not help. */
  private static boolean isOverloaded(ServerRecord server, double load, double mean) {
    List<PositionLoad> hot = server.report.hot();
    double hottest = hot.isEmpty() ? 0 : hot.getFirst().load();
    return load > Math.max(OVERLOADED * mean, hottest + BESIDE_A_HOT_KEY * mean);
  }

  /** Returns whether it split anything, in which case the server's loads are out of date. */
  private boolean isolateHotKeys(ServerRecord server, double mean, Map<Long, Integer> before) {
    boolean split = false;
    for (PositionLoad hot : server.report.hot()) {
      Range range = ranges.at(hot.position());
      if (hot.load() >= HOT_KEY * Math.max(mean, BUSY)
          && hotRounds.merge(hot.position(), before.getOrDefault(hot.position(), 0) + 1, Math::max)
              >= ROUNDS_TO_ACT
          && leader.mover.isAtRest(range)) {
        hotInRound.put(Interval.at(hot.position()), rounds);
        split |= split(range, hot.position());
        split |= split(range, hot.position() + 1);
      }
    }
    return split;
  }

  private void relieve(ServerRecord server, List<ServerRecord> servers, double mean) {
    List<Range> busiestFirst =
        ranges.ownedBy(server.id()).stream()
            .filter(range -> leader.isSharders(range))
            .filter(range -> leader.loads.of(range) >= WORTH_MOVING * mean)
            .sorted(Comparator.comparingDouble(leader.loads::steadyOf).reversed())
            .toList();
    int moved = 0;
    for (Range range : busiestFirst) {
      ServerRecord idlest =
          servers.stream()
              .filter(this::hasRoom)
              .min(Comparator.comparingDouble(t -> t.load + t.steadyLoad))
              .orElse(server);
      float load = leader.loads.of(range);
      double room = Math.min(server.load - mean, OVERLOADED * mean - idlest.load);
      if (load <= room
          && moved < MAX_MOVES_PER_SERVER
          && !movedInRound.containsKey(range.interval())) {
        movedInRound.put(range.interval(), rounds);
        leader
            .mover
            .start(range, idlest, PATIENCE)
            .done
            .thenAccept(arrived -> server.relieved += arrived ? 1 : 0);
        server.load -= load;
        idlest.load += load;
        idlest.steadyLoad += leader.loads.steadyOf(range);
        moved++;
      }
    }
    if (moved < MAX_MOVES_PER_SERVER && server.load > OVERLOADED * mean) {
      busiestFirst.stream()
          .filter(range -> leader.isSharders(range))
          .filter(range -> leader.loads.of(range) > 2 * COLD_RANGE * mean)
          .forEach(range -> split(range, leader.loads.medianOf(range)));
    }
  }

  private boolean split(Range range, long position) {
    boolean possible =
        range.interval().contains(position)
            && position != range.first()
            && ranges.size() < 2 * leader.state.targetRanges() + 64;
    if (possible) {
      leader.mover.split(position);
    }
    return possible;
  }

  /** Neighbours on two servers are brought together first, and merged in the next round. */
  private void mergeCold(double coldLoad) {
    int wanted = Math.min(ranges.size() - leader.state.targetRanges(), MAX_MERGES);
    double maxShare = 1.5 / leader.state.targetRanges();
    Range low = null;
    for (Range high : ranges.from(mergeCursor, MAX_RANGES_SEARCHED)) {
      if (wanted <= 0) {
        return;
      }
      mergeCursor = high.interval().last() == Long.MAX_VALUE ? Long.MIN_VALUE : high.first();
      if (low != null
          && leader.loads.of(low) + leader.loads.of(high) < coldLoad
          && low.interval().share() + high.interval().share() <= maxShare
          && mayMerge(low)
          && mayMerge(high)) {
        join(low, high);
        wanted--;
        low = null;
      } else {
        low = high;
      }
    }
  }

  /** Isolation gives way before further splits would be refused. */
  private boolean mayMerge(Range range) {
    boolean scarce = ranges.size() > 2 * leader.state.targetRanges();
    return leader.isSharders(range) && (scarce || !hotInRound.containsKey(range.interval()));
  }

  private void join(Range low, Range high) {
    boolean lowIsLarger = low.interval().share() >= high.interval().share();
    ServerRecord host = leader.leases.get((lowIsLarger ? low : high).owner());
    if (low.owner() == high.owner()) {
      leader.mover.merge(high.first());
    } else if (host != null && leader.leases.stateOf(host) == State.UP) {
      leader.mover.start(lowIsLarger ? high : low, host, PATIENCE);
    }
  }
}
