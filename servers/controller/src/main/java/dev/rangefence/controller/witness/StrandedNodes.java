package dev.rangefence.controller.witness;

import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Clock;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Storage nodes that have another cluster's disk, and look for their controllers here. Empty
 * controllers may have created this cluster while all of them were down, and then their keys read
 * as absent. Only an operator knows whether that was meant. Any thread.
 *
 * <p>A node whose own cluster is at work asks one of that cluster's controllers. It keeps asking
 * all of its addresses only while it finds none.
 */
public final class StrandedNodes {
  private static final Logger LOG = System.getLogger(StrandedNodes.class.getName());

  /** Longer than an election in the node's own cluster. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A node asks every 3 s if some of its addresses are silent. */
  private static final Duration MEMORY = Duration.ofSeconds(7);

  private static final int MAX_NODES = 4096;

  private record Calls(long firstNanos, long lastNanos) {
    boolean persist() {
      return lastNanos - firstNanos >= PATIENCE.toNanos();
    }
  }

  private final Clock clock;
  private final Map<String, Calls> nodes = new TreeMap<>();

  private StrandedNodes(Clock clock) {
    this.clock = clock;
  }

  public static StrandedNodes watch(Affiliation affiliation, Clock clock) {
    StrandedNodes stranded = new StrandedNodes(clock);
    affiliation.onStranger(stranded::hear);
    return stranded;
  }

  /** Names one such node, and says what to do. */
  public synchronized Optional<String> trouble() {
    forgetSilent();
    return nodes.entrySet().stream()
        .filter(node -> node.getValue().persist())
        .findFirst()
        .map(node -> advise(node.getKey()));
  }

  private synchronized void hear(Peer caller) {
    if (caller.role() != Role.STORAGE) {
      return;
    }
    forgetSilent();
    String node = "%s of cluster %s".formatted(caller.name(), caller.clusterId());
    long now = clock.nanos();
    Calls before = nodes.getOrDefault(node, new Calls(now, now));
    Calls calls = new Calls(before.firstNanos(), now);
    if (nodes.size() < MAX_NODES || nodes.containsKey(node)) {
      nodes.put(node, calls);
    }
    if (calls.persist() && !before.persist()) {
      LOG.log(Level.ERROR, advise(node));
    }
  }

  private void forgetSilent() {
    nodes.values().removeIf(calls -> clock.nanos() - calls.lastNanos() > MEMORY.toNanos());
  }

  private static String advise(String node) {
    return "storage node "
        + node
        + " looks for its controllers here, but this is another cluster, in which its keys read as"
        + " absent. If this one was created by mistake, stop the applications and follow 'A cluster"
        + " created by mistake' in the deployment guide. Otherwise stop that node";
  }
}
