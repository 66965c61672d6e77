package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.controller.state.WitnessState;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Clock;
import dev.rangefence.placement.PlacementGate;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The survey of Rangefence's own storage. Controllers without an id cannot read it, since its nodes
 * take them for strangers. But those nodes keep reporting to one controller after another, and each
 * report shows the node's id and whether it holds data. This class stands in front of placement: it
 * notes those reports, and lets through only the cluster's own members (I1). Any thread.
 */
public final class StorageNodeSurvey implements StorageSurvey, PlacementGate {
  private static final Duration MEMORY = Duration.ofSeconds(3);

  /** Nodes that are up try every controller several times in this period. */
  private static final Duration LISTENING = Duration.ofMillis(300);

  private static final int MAX_NODES = 4096;

  private record Heard(
      Member node, @Nullable ClusterId cluster, boolean hasReplicas, long atNanos) {}

  private final Affiliation affiliation;
  private final Clock clock;
  private final int initialNodes;
  private final Map<String, Heard> heard = new TreeMap<>();

  private volatile Supplier<WitnessState> witnessState = () -> WitnessState.NONE;
  private volatile UnaryOperator<ControllerLog> logExchange = _ -> ControllerLog.NONE;
  private volatile Supplier<CompletableFuture<Ancestry>> log = () -> completedFuture(Ancestry.NONE);
  private volatile Supplier<CompletableFuture<Void>> loadEnder = () -> completedFuture(null);
  private volatile @Nullable Boolean disputed;
  private volatile boolean open;
  private long hearingSinceNanos;

  /** A new cluster is founded only on at least {@code initialNodes} empty nodes. */
  public StorageNodeSurvey(Affiliation affiliation, Clock clock, int initialNodes) {
    this.affiliation = affiliation;
    this.clock = clock;
    this.initialNodes = initialNodes;
  }

  /** Names the controllers' state, which is opened after this object is made. */
  public void follow(Supplier<WitnessState> controllers) {
    witnessState = controllers;
  }

  @Override
  public boolean admits(Peer caller, PlacementMessage request) {
    ClusterId ours = affiliation.id();
    if (witnessState.get().cluster() == null
        && request instanceof PlacementMessage.Report(NodeReport report)
        && caller.role() == Role.STORAGE) {
      note(caller, report);
      return false;
    }
    return ours != null && ours.equals(caller.clusterId());
  }

  /** Names who hears what storage nodes remember of the controllers' log, and who has that log. */
  public void exchangeWith(
      UnaryOperator<ControllerLog> controller, Supplier<CompletableFuture<Ancestry>> itsLog) {
    logExchange = controller;
    log = itsLog;
  }

  /** Names what reaches the storage nodes for {@link #endLoads}. */
  public void endLoadsWith(Supplier<CompletableFuture<Void>> ender) {
    loadEnder = ender;
  }

  @Override
  public CompletableFuture<Void> endLoads() {
    return loadEnder.get();
  }

  @Override
  public CompletableFuture<Ancestry> controllersLog() {
    return log.get();
  }

  @Override
  public ControllerLog exchange(ControllerLog remembered) {
    return logExchange.apply(remembered);
  }

  @Override
  public boolean storageIsNew() {
    return witnessState.get().storageIsNew();
  }

  @Override
  public boolean startsEmpty() {
    return storageIsNew() && open;
  }

  @Override
  public void noteOpen(boolean now) {
    open = now;
  }

  @Override
  public void noteDisputed(boolean now) {
    disputed = now;
  }

  @Override
  public Optional<Boolean> disputed() {
    return Optional.ofNullable(disputed);
  }

  private synchronized void note(Peer node, NodeReport report) {
    forgetSilent();
    if (heard.isEmpty()) {
      hearingSinceNanos = clock.nanos();
    }
    if (heard.size() < MAX_NODES) {
      // Nodes of two clusters may share a name.
      heard.put(
          node.name() + " " + node.clusterId(),
          new Heard(
              new Member(report.name(), report.address()),
              node.clusterId(),
              !report.replicas().isEmpty(),
              clock.nanos()));
    }
  }

  /** The nodes that have lately reported while the controllers had no cluster. */
  public synchronized List<Member> newcomers() {
    forgetSilent();
    return heard.values().stream().map(Heard::node).toList();
  }

  private void forgetSilent() {
    heard.values().removeIf(node -> clock.nanos() - node.atNanos() > MEMORY.toNanos());
  }

  @Override
  public synchronized CompletableFuture<Finding> survey(@Nullable ClusterId ours) {
    if (ours != null) {
      return completedFuture(new Finding(ours, true)); // Each handshake checks the id.
    }
    forgetSilent();
    List<ClusterId> ids =
        heard.values().stream()
            .flatMap(node -> Stream.ofNullable(node.cluster()))
            .distinct()
            .toList();
    boolean used = !ids.isEmpty() || heard.values().stream().anyMatch(Heard::hasReplicas);
    if (ids.size() > 1) {
      return unclear(
          "storage nodes of several clusters report here: %s. Stop those of all but one"
              .formatted(ids));
    } else if (!used && heard.size() < initialNodes) {
      return unclear(
          "waiting for storage nodes: " + heard.size() + " of " + initialNodes + " have reported");
    } else if (clock.nanos() - hearingSinceNanos < LISTENING.toNanos()) {
      return unclear("waiting for storage nodes to report");
    }
    return completedFuture(new Finding(ids.isEmpty() ? null : ids.getFirst(), used));
  }

  private static CompletableFuture<Finding> unclear(String why) {
    return CompletableFuture.failedFuture(new IllegalStateException(why));
  }
}
