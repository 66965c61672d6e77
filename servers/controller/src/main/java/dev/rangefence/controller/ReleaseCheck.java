package dev.rangefence.controller;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.About;
import dev.rangefence.raft.Member;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds out by a handshake whether one node runs this release (I10). */
final class ReleaseCheck implements Receiver<About> {
  static final String IS_OLDER = " runs an older release";

  /** Within the time in which an admin request is answered. */
  private static final Duration PATIENCE = Duration.ofMillis(800);

  private final CompletableFuture<Optional<ClusterVersion>> heard = new CompletableFuture<>();
  private final Link<About> link;

  /**
   * @param needed whether it must answer. One that holds nothing may have been switched off
   */
  record Node(String name, Address address, boolean needed) {}

  private ReleaseCheck(Network network, Loop loop, Address address) {
    this.link = network.connect(address, About.PROTOCOL, loop, this);
    loop.schedule(PATIENCE, link::close);
  }

  static List<Node> nodesOf(List<Address> controllers, StorageOverview storage) {
    return Stream.concat(
            controllers.stream().map(at -> controllerAt(at, true)),
            storage.nodes().stream()
                .map(it ->
                    new Node(
                        it.name(),
                        it.address(),
                        it.state() != NodeState.GONE && it.state() != NodeState.DRAINED)))
        .toList();
  }

  /** None need answer, since a cluster may be created before all of its nodes have started. */
  static List<Node> foundersOf(List<Member> controllers, List<Member> storage) {
    return Stream.concat(
            controllers.stream().map(it -> controllerAt(it.address(), false)),
            storage.stream().map(it -> new Node(it.name(), it.address(), false)))
        .toList();
  }

  private static Node controllerAt(Address address, boolean needed) {
    return new Node("the controller at " + address, address, needed);
  }

  /** A line for each node that is, or may be, of an older release. Call it on {@code loop}. */
  static CompletableFuture<List<String>> outdated(Network network, Loop loop, List<Node> nodes) {
    List<CompletableFuture<Optional<String>>> verdicts =
        nodes.stream()
            .map(node ->
                new ReleaseCheck(network, loop, node.address())
                    .heard.thenApply(version -> objection(node, version)))
            .toList();
    return CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> verdicts.stream().flatMap(verdict -> verdict.join().stream()).toList());
  }

  private static Optional<String> objection(Node node, Optional<ClusterVersion> version) {
    if (version.isEmpty()) {
      return Optional.of(node.name() + " does not answer").filter(_ -> node.needed());
    }
    return version
        .filter(theirs -> theirs != ClusterVersion.CURRENT)
        .map(_ -> node.name() + IS_OLDER);
  }

  @Override
  public void onOpen() {
    heard.complete(Optional.of(link.peerVersion()));
  }

  @Override
  public void onMessage(long call, About message) {
    link.close();
  }

  @Override
  public void onClosed(Closure why) {
    heard.complete(Optional.of(ClusterVersion.V0_3).filter(_ -> why.equals(Closure.TOO_OLD)));
  }
}
