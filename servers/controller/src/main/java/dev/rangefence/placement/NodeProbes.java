package dev.rangefence.placement;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.NodeReport;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Dials each node that reports, and asks how much room it has. A report shows only that the node
 * can dial out, and a replica is no use on one that its leader cannot reach.
 */
final class NodeProbes implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PAUSE_UNTIL_REACHED = Duration.ofMillis(100);

  /** One failure may be a restart. */
  private static final int FAILURES = 3;

  private static final class Probe {
    boolean busy;
    boolean everReached;
    int failures;
  }

  private final Loop loop;
  private final Caller<NodeMessage> caller;
  private final NodeReports reports;
  private final Map<String, Probe> probes = new TreeMap<>();

  NodeProbes(Network network, Loop loop, NodeReports reports) {
    this.loop = loop;
    this.caller = new Caller<>(network, NodeMessage.PROTOCOL, loop);
    this.reports = reports;
  }

  /** Dials the node if that is due, and says whether this leader has ever reached it. */
  boolean probe(NodeReport report) {
    String name = report.name();
    Probe probe = probes.computeIfAbsent(name, _ -> new Probe());
    if (!probe.busy) {
      probe.busy = true;
      caller
          .call(report.address(), new NodeMessage.GetRoom(), TIMEOUT)
          .whenComplete((reply, _) -> {
            if (reply instanceof NodeMessage.Room(String node, long bytes) && node.equals(name)) {
              probe.everReached = true;
              probe.failures = 0;
              reports.noteRoom(name, bytes);
            } else if (++probe.failures >= FAILURES) {
              reports.noteOutOfReach(name);
            }
            boolean settled = probe.everReached || probe.failures >= FAILURES;
            loop.schedule(settled ? PAUSE : PAUSE_UNTIL_REACHED, () -> probe.busy = false);
          });
    }
    return probe.everReached;
  }

  @Override
  public void close() {
    caller.close();
  }
}
