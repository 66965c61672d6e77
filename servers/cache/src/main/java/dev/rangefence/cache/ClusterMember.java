package dev.rangefence.cache;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Has a cache server join the cluster that its controllers name, and no other after it (I3). */
public final class ClusterMember {
  /** All that a cache server is in its cluster. */
  public record Life(OwnerAgent agent, Cache cache) {}

  private final ClusterTracker tracker;
  private final Life life;

  /**
   * Starts the server, which waits for the controllers to name their cluster.
   *
   * @param loop the agent's
   * @param onJoin hears of the cluster before any link to it opens
   */
  public ClusterMember(
      Network network,
      Loop loop,
      List<Address> controllers,
      Supplier<Life> starter,
      Consumer<ClusterId> onJoin) {
    network.affiliation().stopAdopting();
    this.life = starter.get();
    this.tracker =
        new ClusterTracker(
            network, loop, controllers, onJoin.andThen(network.affiliation()::join)::accept);
  }

  /** For any thread. */
  public Life life() {
    return life;
  }

  /** For any thread. */
  public Optional<String> trouble() {
    return life.agent().trouble().map(why -> tracker.trouble().or(tracker::vacancy).orElse(why));
  }

  /** As {@link Cache#close}. */
  public CompletableFuture<Void> close() {
    tracker.close();
    return life.cache().close();
  }
}
