package dev.rangefence.controller.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.control.lease.LoadReport.Complaint;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.store.Store;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Finds servers that renew but do not work (L8), and marks them unfit. Their ranges are then moved
 * like a drained server's, which is quicker than an expiry; one that does not release is doomed.
 *
 * <p>A server is cut off from storage if it says so while the leader's own probes of the same
 * position succeed. That is judged group by group, so a stopped group hides nothing. It is cut off
 * from its clients if those that have not heard it for a second send more reads to its deputies
 * than it gets itself, or if it says that its links are slow. Any complaint is enough while the
 * leader cannot dial its port. If either seems true of most servers, the fault is elsewhere, and
 * nothing is done.
 *
 * <p>Overload is not silence. A server that is refusing requests is being reached. While most
 * others refuse some too, it is only as late as they are, and its ranges would add to their load.
 *
 * <p>A server that is cut off from storage stays unfit until it has reached storage, and one whose
 * port is closed until that opens. Only owning ranges shows whether its clients are back, so that
 * one goes on trial: it gets a few ranges, and twice as many each time that it has carried them
 * with no complaint. The log says which servers have yet to pass, for the next leader.
 */
final class Fitness {
  private static final Logger LOG = System.getLogger(Fitness.class.getName());
  private static final Duration CHECK_PAUSE = Duration.ofMillis(500);
  private static final int PROBES_TO_CONVICT = 4;

  /** Three load reports. */
  private static final int COMPLAINTS_TO_CONVICT = 10;

  private static final Duration STORAGE_BAN = Duration.ofSeconds(5);

  /** Each failed trial doubles this. */
  private static final Duration FIRST_CLIENT_BAN = Duration.ofSeconds(30);

  private static final int MAX_BAN_DOUBLINGS = 4;

  /** A trial starts with this fraction of an even share. */
  private static final int FIRST_TRIAL_DIVISOR = 64;

  /** Others are dialled for comparison. One would not do, as its port may be closed too. */
  private static final int REFERENCES = 3;

  /** The case against one server. */
  static final class Evidence {
    boolean dialling;
    boolean portClosed;
    boolean inherited;
    int complaintChecks;
    int quietChecks;
    int clientBans;
    long banEndNanos;
  }

  private final LeaderTerm leaderTerm;
  private final RangeTable ranges;
  private final Leases leases;
  private final Store store;
  private final PortChecks ports;

  Fitness(
      LeaderTerm leaderTerm, ControllerState state, Leases leases, Store store, PortChecks ports) {
    this.ranges = state.ranges();
    this.leaderTerm = leaderTerm;
    this.leases = leases;
    this.store = store;
    this.ports = ports;
    leaderTerm.every(CHECK_PAUSE, this::check);
    leases.all().stream().filter(it -> state.notes().isBarred(it.id())).forEach(this::inheritBar);
  }

  /**
   * One that has ranges is on trial, and the log does not say why. So that goes on in the small
   * steps of {@link Pace}, and the first complaint ends it.
   */
  private void inheritBar(ServerRecord server) {
    int owned = ranges.ownedBy(server.id()).size();
    server.allowance = Math.max(owned, firstAllowance());
    server.paced = owned > 0;
    server.evidence.inherited = true;
    if (owned == 0) {
      server.evidence.clientBans = 1;
      ban(server, server.evidence, FIRST_CLIENT_BAN, "an earlier leader barred it");
    }
  }

  /** Forgets the case against a server, on an operator's word. */
  void pardon(ServerRecord server) {
    server.evidence = new Evidence();
    server.pace = new Pace.History();
    server.unfit = false;
    server.storageTroubles.all().forEach(trouble -> trouble.proven = false);
    allow(server, Integer.MAX_VALUE);
  }

  /** Starts a trial, goes on with it, or with the largest allowance ends it. */
  void allow(ServerRecord server, int allowance) {
    boolean wasOnTrial = server.isOnTrial();
    server.allowance = allowance;
    server.paced &= server.isOnTrial();
    server.evidence.inherited &= server.isOnTrial();
    if (server.isOnTrial() != wasOnTrial) {
      leaderTerm.commit(Command.Drain.bar(server.id(), server.isOnTrial()));
    }
  }

  private void check() {
    List<ServerRecord> present = leases.all().stream().filter(leases::isPresent).toList();
    Map<Long, Float> complaints = new TreeMap<>();
    for (ServerRecord server : present) {
      for (Complaint complaint : server.report.complaints()) {
        complaints.merge(complaint.server(), complaint.load(), Float::sum);
      }
    }
    Map<Integer, Long> troubled =
        present.stream()
            .flatMap(server -> server.storageTroubles.all().stream())
            .collect(groupingBy(trouble -> trouble.group, counting()));
    IntPredicate troublesMost = group -> 3 * troubled.getOrDefault(group, 0L) > 2L * present.size();
    present.forEach(server -> probeStorage(server, troublesMost));
    long suspects =
        present.stream().filter(t -> t.unfit || !t.storageTroubles.areExcused()).count();
    long shunned = present.stream().filter(t -> t.unfit || isShunned(t, complaints)).count();
    long shedding = present.stream().filter(t -> t.report.isShedding()).count();
    boolean overloaded = 2 * shedding > present.size();
    for (ServerRecord server : leases.all()) {
      Evidence against = server.evidence;
      boolean here = leases.isPresent(server);
      checkStorage(server, against, here && 3 * suspects <= 2L * present.size());
      boolean complained =
          here && isShunned(server, complaints) && !(overloaded && server.report.isShedding());
      checkClients(server, against, complained && 3 * shunned <= 2L * present.size());
      if (against.portClosed
          || complaints.containsKey(server.id())
          || (server.unfit && server.isOnTrial())) {
        checkPort(server, present, complaints.keySet());
      }
      if (server.storageTroubles.areExcused()
          && !against.portClosed
          && leaderTerm.nanos() - against.banEndNanos >= 0) {
        server.unfit = false;
      }
      checkTrial(server, against, complaints.getOrDefault(server.id(), 0f) > 0);
    }
  }

  private static boolean isShunned(ServerRecord server, Map<Long, Float> complaints) {
    Float load = complaints.get(server.id());
    return load != null && (server.evidence.portClosed || load > server.report.total());
  }

  private void checkPort(ServerRecord server, List<ServerRecord> present, Set<Long> complainedOf) {
    Evidence against = server.evidence;
    if (against.dialling) {
      return;
    }
    List<ServerRecord> references =
        present.stream()
            .filter(
                other -> other.id() != server.id() && !other.unfit && !other.evidence.portClosed)
            .sorted(Comparator.comparing(other -> complainedOf.contains(other.id())))
            .limit(REFERENCES)
            .toList();
    against.dialling = true;
    ports
        .isClosed(server, references)
        .thenAccept(closed -> {
          against.dialling = false;
          against.portClosed = closed;
        });
  }

  private void probeStorage(ServerRecord server, IntPredicate troublesMost) {
    for (StorageTroubles.Trouble trouble : server.storageTroubles.all()) {
      if (troublesMost.test(trouble.group)) {
        trouble.excused = true;
      } else if (trouble.fresh && !trouble.probing) {
        trouble.fresh = false;
        trouble.probing = true;
        GuardInstaller.probe(store, trouble.position)
            .thenAccept(passed -> {
              trouble.probing = false;
              trouble.excused = !passed;
              trouble.probesPassed = passed ? trouble.probesPassed + 1 : 0;
            });
      }
    }
  }

  private void checkStorage(ServerRecord server, Evidence against, boolean credible) {
    Collection<StorageTroubles.Trouble> troubles = server.storageTroubles.all();
    troubles.stream().filter(it -> it.excused || !credible).forEach(it -> it.probesPassed = 0);
    if (troubles.stream().mapToInt(trouble -> trouble.probesPassed).sum() >= PROBES_TO_CONVICT) {
      troubles.forEach(trouble -> trouble.proven |= trouble.probesPassed > 0);
      ban(server, against, STORAGE_BAN, "it cannot reach storage");
    }
  }

  private void checkClients(ServerRecord server, Evidence against, boolean shunned) {
    against.complaintChecks = shunned && !server.unfit ? against.complaintChecks + 1 : 0;
    boolean wasBarred = server.isOnTrial() && (!server.paced || against.inherited);
    if (against.complaintChecks >= (wasBarred ? 1 : COMPLAINTS_TO_CONVICT)) {
      server.paced = false;
      allow(server, firstAllowance());
      long factor = 1L << Math.min(against.clientBans++, MAX_BAN_DOUBLINGS);
      ban(
          server,
          against,
          FIRST_CLIENT_BAN.multipliedBy(factor),
          "its clients cannot reach it, or its links are slow");
    }
  }

  private void checkTrial(ServerRecord server, Evidence against, boolean anyComplaint) {
    boolean carries = !server.unfit && !anyComplaint && leases.hasItsAllowance(server);
    against.quietChecks =
        carries && !server.paced && !Pace.lags(server) ? against.quietChecks + 1 : 0;
    if (against.quietChecks >= COMPLAINTS_TO_CONVICT) {
      against.quietChecks = 0;
      int doubled = 2 * server.allowance;
      allow(server, doubled > evenShare() / 2 ? Integer.MAX_VALUE : doubled);
    }
  }

  int firstAllowance() {
    return Math.max(1, evenShare() / FIRST_TRIAL_DIVISOR);
  }

  int evenShare() {
    return ranges.size() / leases.all().size();
  }

  private void ban(ServerRecord server, Evidence against, Duration period, String why) {
    long endNanos = leaderTerm.nanos() + period.toNanos();
    if (!server.unfit) {
      LOG.log(Level.WARNING, "moving the ranges of " + server.name() + ": " + why);
    }
    if (!server.unfit || endNanos - against.banEndNanos > 0) {
      against.banEndNanos = endNanos;
    }
    server.unfit = true;
  }
}
