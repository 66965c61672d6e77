package dev.rangefence.controller.leader;

import static dev.rangefence.protocol.map.CacheServer.NOBODY;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.controller.leader.Mover.Move;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.Command.Handover;
import dev.rangefence.controller.state.Range;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives every range an owner, empties servers that are drained or unfit, lightens those that are
 * behind, and, while the sharder is on, keeps the servers' shares of the positions even, since
 * memory follows those.
 */
final class Spreader {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration PAUSE_PER_ITEM = Duration.ofNanos(20_000);

  /** Every server hears of every move, so a large cluster evens out at a lower rate. */
  private static final int MAP_CHANGES_PER_TICK = 40_000;

  /** How long after the latest join the first grant waits for more servers. */
  private static final Duration ASSEMBLY = Duration.ofSeconds(5);

  /** Evening out starts when a share is this far from the mean, and runs until all are near it. */
  private static final double UNEVEN = 0.2;

  /** How far above an even share a dead server's heir may get. It may have little to spare. */
  private static final double HEIRS_EXCESS = 0.05;

  /** So many times its share may swamp a server. */
  private static final double TOO_MUCH = 1.5;

  /** A plan holds up moves for 3 µs a server, so a large cluster at rest is surveyed less often. */
  private static final int SERVERS_SURVEYED_PER_TICK = 50;

  /** Evening out is in no hurry, so its ranges wait for their copies, and arrive warm. */
  private static final Duration EVENING_PATIENCE = Duration.ofSeconds(2);

  private static final int MAX_MOVES_PER_SERVER = 16;
  private static final int MAX_MOVES_PER_UNFIT_SERVER = 1024;
  private static final int MAX_EVENING_MOVES = 256;

  /** Heirs install these while the next are planned, and renewals get their turn in between. */
  private static final int GRANTS_PER_PLAN = 4096;

  private final Leader leader;
  private final RangeTable ranges;
  private boolean planDue;

  /** The state does not show the last plan's grants yet, so a plan would make them again. */
  private boolean granting;

  private boolean evening;
  private int allowance;
  private int ticksSincePlan;

  Spreader(Leader leader) {
    this.leader = leader;
    this.ranges = leader.state.ranges();
  }

  void start() {
    leader.leaderTerm.every(TICK, this::tick);
    planSoon();
  }

  /**
   * Plans are spaced by their size, or a mass event would be surveyed once for each of its parts.
   */
  void planSoon() {
    if (!planDue && leader.mayGrant()) {
      planDue = true;
      int size = leader.leases.all().size() + leader.mover.all().size();
      leader.leaderTerm.after(
          PAUSE_PER_ITEM.multipliedBy(size),
          () -> {
            planDue = false;
            ticksSincePlan = 0;
            if (!granting) {
              new Plan().carryOut();
            }
          });
    }
  }

  private void commit(List<Handover> grants) {
    granting = true;
    leader
        .leaderTerm
        .commit(new Command.Transfer(grants))
        .thenRun(() -> {
          granting = false;
          planSoon();
        });
  }

  private void tick() {
    int servers = leader.leases.all().size();
    allowance = MAP_CHANGES_PER_TICK / Math.max(1, servers);
    boolean atRest = !evening && ranges.ownedBy(NOBODY).isEmpty();
    if (!atRest || ++ticksSincePlan * SERVERS_SURVEYED_PER_TICK >= servers) {
      planSoon();
    }
  }

  /** A server as it will be once the moves under way are done. */
  private static final class Outlook {
    final ServerRecord server;
    double share;
    int moves;

    Outlook(ServerRecord server, double share) {
      this.server = server;
      this.share = share;
    }
  }

  /** One look at the cluster, and the moves that follow from it. */
  private final class Plan {
    private final Map<Long, Outlook> outlooks = new TreeMap<>();
    private final NavigableSet<Outlook> takers =
        new TreeSet<>(
            Comparator.<Outlook>comparingDouble(outlook -> outlook.share)
                .thenComparingLong(outlook -> outlook.server.id()));

    Plan() {
      for (ServerRecord server : leader.leases.all()) {
        outlooks.put(server.id(), new Outlook(server, ranges.shareOf(server.id())));
      }
      for (Move move : leader.mover.all()) {
        boolean granted = ranges.at(move.interval.first()).owner() == move.to;
        count(move, granted ? 0 : move.interval.share());
      }
    }

    void carryOut() {
      boolean anyVacant = !ranges.ownedBy(NOBODY).isEmpty();
      leader.absentees.survey(anyVacant);
      List<ServerRecord> up = new ArrayList<>(leader.leases.inState(State.UP));
      List<ServerRecord> warming = leader.leases.inState(State.WARMING);
      if (up.stream().noneMatch(leader.leases::takesMoves)
          || (anyVacant && (leader.absentees.wereMany() || 2 * warming.size() > up.size()))) {
        up.addAll(warming); // A cold server is better than none, or than a swamped one.
      }
      List<ServerRecord> sound =
          up.stream().filter(server -> server.storageTroubles.areExcused()).toList();
      List<ServerRecord> proven = sound.stream().filter(server -> !server.isOnTrial()).toList();
      enlist(
          Stream.of(proven, sound, up)
              .filter(servers -> !servers.isEmpty())
              .findFirst()
              .orElseGet(() -> leader.leases.inState(State.UNFIT)));
      placeVacant();
      for (Outlook outlook : outlooks.values()) {
        ServerRecord server = outlook.server;
        if (leader.leases.isDrained(server) || (server.unfit && !sound.isEmpty())) {
          evacuate(outlook);
        } else if (server.paced && !proven.isEmpty() && leader.leases.isPresent(server)) {
          lighten(outlook);
        }
      }
      // Evening out can wait until a failure, or an overload of this controller, is over.
      boolean calm = leader.leases.all().stream().allMatch(leader.leases::isPresent);
      List<ServerRecord> untroubled =
          sound.stream().filter(server -> server.storageTroubles.isEmpty()).toList();
      if (leader.state.sharderOn()
          && untroubled.size() > 1
          && calm
          && ranges.unfenced().size() < MAX_EVENING_MOVES) {
        takers.clear();
        enlist(untroubled);
        evenOut();
      }
    }

    private void enlist(List<ServerRecord> servers) {
      servers.forEach(server -> takers.add(outlooks.get(server.id())));
    }

    private void placeVacant() {
      Collection<Range> vacant = ranges.ownedBy(NOBODY);
      boolean assembling =
          vacant.size() == ranges.size()
              && takers.size() < leader.settings.initialServers()
              && leader.leases.anyJoinedWithin(ASSEMBLY);
      if (vacant.isEmpty() || takers.isEmpty() || assembling) {
        return;
      }
      boolean awaiting = leader.absentees.areAwaited(takers.size());
      double usualShare = leader.absentees.usualShare();
      double maxShare =
          awaiting
              ? (1 + UNEVEN) * usualShare
              : Math.max(TOO_MUCH * usualShare, 1.0 / takers.size());
      // A range with no owner needs none of the steps of a move, only its grant.
      List<Handover> grants = new ArrayList<>();
      for (Range range : vacant) {
        if (grants.size() == GRANTS_PER_PLAN || (awaiting && takers.first().share >= maxShare)) {
          break;
        } else if (leader.mover.isIdle(range) && !leader.state.doubts().touch(range.interval())) {
          long heir = heirOf(range, maxShare).server.id();
          grants.add(new Handover(range.deed(), heir));
          adjust(heir, range.interval().share());
        }
      }
      if (!grants.isEmpty()) {
        commit(grants);
      }
    }

    /** A dead owner's deputy has been reading the range since (C2), and so has its hot entries. */
    private Outlook heirOf(Range range, double maxShare) {
      Outlook least = takers.first();
      CacheServer deputy =
          range.shownOwner() == NOBODY ? null : leader.state.maps().map().deputyAt(range.first());
      Outlook heir = deputy == null ? null : outlooks.get(deputy.id());
      double excess = leader.state.holder(range.shownOwner()) == null ? HEIRS_EXCESS : UNEVEN;
      double limit = Math.min((1 + excess) / takers.size(), maxShare);
      return heir != null && takers.contains(heir) && heir.share + range.interval().share() <= limit
          ? heir
          : least;
    }

    /**
     * A server that is leaving releases its ranges even if nobody can take them. One that is unfit
     * gives up many at once, since they are out of service until they have moved.
     */
    private void evacuate(Outlook source) {
      if (takers.isEmpty() && !source.server.leaving) {
        return;
      }
      int maxMoves = source.server.unfit ? MAX_MOVES_PER_UNFIT_SERVER : MAX_MOVES_PER_SERVER;
      Duration patience = source.server.unfit ? Duration.ZERO : Sharder.PATIENCE;
      for (Range range : ranges.ownedBy(source.server.id())) {
        if (source.moves >= maxMoves && !takers.isEmpty()) {
          return;
        }
        Outlook target = takers.isEmpty() ? null : takers.first();
        // Moves that wait for a stopped group would take the places of those that can be made.
        boolean futile =
            target != null
                && !leader.leases.isDrained(source.server)
                && target.server.storageTroubles.keepFrom(range.interval(), leader.store);
        if (leader.mover.isIdle(range) && !futile) {
          move(range, target, patience);
        }
      }
    }

    /**
     * Moves what a server that is behind has above its allowance, without waiting for copies from
     * it. A range with more than a server's mean load stays: it would only put the next one behind.
     */
    private void lighten(Outlook source) {
      Collection<Range> owned = ranges.ownedBy(source.server.id());
      if (owned.size() <= source.server.allowance) {
        return;
      }
      List<Range> staying = owned.stream().filter(leader.mover::isIdle).toList();
      double meanLoad =
          outlooks.values().stream().mapToDouble(o -> o.server.load).average().orElse(0);
      int surplus = staying.size() - source.server.allowance;
      staying.stream()
          .filter(range -> range.isFenced() && !leader.state.doubts().touch(range.interval()))
          .filter(range -> leader.loads.of(range) <= meanLoad)
          .limit(Math.max(0, Math.min(surplus, MAX_MOVES_PER_UNFIT_SERVER - source.moves)))
          .forEach(range -> move(range, roomiest(), Duration.ZERO));
    }

    private Outlook roomiest() {
      return takers.stream().filter(it -> !Pace.lags(it.server)).findFirst().orElse(takers.first());
    }

    private void evenOut() {
      double meanShare = takers.stream().mapToDouble(outlook -> outlook.share).average().orElse(0);
      double meanLoad = takers.stream().mapToDouble(o -> o.server.load).average().orElse(0);
      // The sharder takes ranges from busy servers, so giving them more would undo its work.
      takers.removeIf(
          outlook -> outlook.share < meanShare && Sharder.isAboveMean(outlook.server, meanLoad));
      evening |=
          takers.first().share < (1 - UNEVEN) * meanShare
              || takers.last().share > (1 + UNEVEN) * meanShare;
      while (evening && takers.size() > 1 && leader.mover.all().size() < MAX_EVENING_MOVES) {
        Outlook most = takers.last();
        Outlook least = takers.first();
        if (allowance == 0 || Math.max(most.moves, least.moves) >= MAX_MOVES_PER_SERVER) {
          return;
        }
        Range range = spare(most.server, (most.share - least.share) * 2 / 3);
        if (leader.leases.hasItsAllowance(least.server)) {
          takers.remove(least);
        } else if (range == null) {
          evening = false;
          leader.leases.all().forEach(server -> server.slowToCopy = false);
        } else {
          allowance--;
          evenOut(range, most, least, most.share > TOO_MUCH * meanShare);
        }
      }
    }

    /** Waiting for copies from a server that is swamped would keep it swamped. */
    private void evenOut(Range range, Outlook giver, Outlook taker, boolean urgent) {
      ServerRecord server = giver.server;
      boolean swamped = urgent && (server.slowToCopy || Pace.lags(server));
      Move move = move(range, taker, swamped ? Duration.ZERO : EVENING_PATIENCE);
      move.done.thenRun(
          () -> server.slowToCopy |= leader.leaderTerm.passed(EVENING_PATIENCE, move.startNanos));
    }

    private @Nullable Range spare(ServerRecord server, double maxShare) {
      Collection<Range> owned = ranges.ownedBy(server.id());
      double maxLoad = 4.0 * server.load / Math.max(1, owned.size());
      return owned.stream()
          .filter(range -> leader.isSharders(range) && leader.loads.of(range) <= maxLoad + 1)
          .filter(range -> range.interval().share() < maxShare)
          .filter(range -> range.interval().share() > maxShare / (2.0 * ranges.size()))
          .findFirst()
          .orElse(null);
    }

    private Move move(Range range, @Nullable Outlook target, Duration patience) {
      Move move = leader.mover.start(range, target == null ? null : target.server, patience);
      count(move, range.interval().share());
      move.done.thenAccept(arrived -> {
        if (arrived) {
          planSoon();
        }
      });
      return move;
    }

    private void count(Move move, double share) {
      adjust(move.from, -share);
      adjust(move.to, share);
    }

    private void adjust(long lease, double share) {
      Outlook outlook = outlooks.get(lease);
      if (outlook != null) {
        boolean taker = takers.remove(outlook);
        outlook.share += share;
        outlook.moves++;
        if (taker) {
          takers.add(outlook);
        }
      }
    }
  }
}
