package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.control.lease.LoadReport.Complaint;
import dev.rangefence.controller.state.RangeTable;
import dev.rangefence.store.Store;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds servers that renew but do not work (L8), and marks them unfit. Their ranges are then moved
 * like a drained server's, which is quicker than an expiry; one that does not release is doomed.
 *
 * <p>A server is cut off from storage if it says so while the leader's own probes of the same
 * position succeed. It is cut off from its clients if those that have not heard it for a second
 * send more reads to its backups than it gets itself, or if it says that its links are slow. Any
 * complaint is enough while the leader cannot dial its port. If either seems true of most servers,
 * the fault is elsewhere, and nothing is done.
 *
 * <p>Overload is not silence. A server that is refusing requests is being reached. While most
 * others refuse some too, it is only as late as they are, and its ranges would add to their load.
 *
 * <p>A server that is cut off from storage stays unfit until it has reached storage, and one whose
 * port is closed until that opens. Only owning ranges shows whether its clients are back, so that
 * one goes on trial: it gets a few ranges, and twice as many each time that it has carried them
 * with no complaint.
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

  /** The case against one server. */
  static final class Evidence {
    int probesPassed;
    boolean probing;
    boolean dialling;
    boolean portClosed;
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

  Fitness(LeaderTerm leaderTerm, RangeTable ranges, Leases leases, Store store, PortChecks ports) {
    this.ranges = ranges;
    this.leaderTerm = leaderTerm;
    this.leases = leases;
    this.store = store;
    this.ports = ports;
    leaderTerm.every(CHECK_PAUSE, this::check);
  }

  /** Forgets the case against a server, on an operator's word. */
  void pardon(ServerRecord server) {
    server.evidence = new Evidence();
    server.allowance = Integer.MAX_VALUE;
    server.unfit = false;
  }

  private void check() {
    List<ServerRecord> present = leases.all().stream().filter(leases::isPresent).toList();
    Map<Long, Float> complaints = new TreeMap<>();
    for (ServerRecord server : present) {
      for (Complaint complaint : server.report.complaints()) {
        complaints.merge(complaint.server(), complaint.load(), Float::sum);
      }
    }
    long suspects = present.stream().filter(t -> t.unfit || t.storageTroubleAt != null).count();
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
        checkPort(server, against, present);
      }
      if (server.storageTroubleAt == null
          && !against.portClosed
          && leaderTerm.nanos() - against.banEndNanos >= 0) {
        server.unfit = false;
      }
      checkTrial(server, against, complaints.containsKey(server.id()));
    }
  }

  private static boolean isShunned(ServerRecord server, Map<Long, Float> complaints) {
    float tolerated = server.evidence.portClosed ? 0 : server.report.total();
    return complaints.getOrDefault(server.id(), 0f) > tolerated;
  }

  private void checkPort(ServerRecord server, Evidence against, List<ServerRecord> present) {
    ServerRecord reference =
        present.stream()
            .filter(
                other -> other.id() != server.id() && !other.unfit && !other.evidence.portClosed)
            .findFirst()
            .orElse(null);
    if (reference == null) {
      against.portClosed = false;
    } else if (!against.dialling) {
      against.dialling = true;
      ports
          .isClosed(server, reference)
          .thenAccept(closed -> {
            against.dialling = false;
            against.portClosed = closed;
          });
    }
  }

  private void checkStorage(ServerRecord server, Evidence against, boolean credible) {
    Long position = server.storageTroubleAt;
    if (position == null || !credible) {
      against.probesPassed = 0;
      return;
    }
    if (against.probesPassed >= PROBES_TO_CONVICT) {
      ban(server, against, STORAGE_BAN, "it cannot reach storage");
    }
    if (!against.probing) {
      against.probing = true;
      GuardInstaller.probe(store, position)
          .thenAccept(passed -> {
            against.probing = false;
            against.probesPassed = passed ? against.probesPassed + 1 : 0;
          });
    }
  }

  private void checkClients(ServerRecord server, Evidence against, boolean shunned) {
    against.complaintChecks = shunned && !server.unfit ? against.complaintChecks + 1 : 0;
    if (against.complaintChecks >= (server.isOnTrial() ? 1 : COMPLAINTS_TO_CONVICT)) {
      server.allowance = Math.max(1, evenShare() / FIRST_TRIAL_DIVISOR);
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
    against.quietChecks = carries ? against.quietChecks + 1 : 0;
    if (against.quietChecks >= COMPLAINTS_TO_CONVICT) {
      against.quietChecks = 0;
      int doubled = 2 * server.allowance;
      server.allowance = doubled > evenShare() / 2 ? Integer.MAX_VALUE : doubled;
    }
  }

  private int evenShare() {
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
