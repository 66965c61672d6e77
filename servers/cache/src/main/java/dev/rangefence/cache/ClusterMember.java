package dev.rangefence.cache;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cache server in its cluster. When that has been created anew, it closes the {@link Cache}
 * and starts another in the same process, so that no map, entry, lease or route can cross over
 * (I3).
 */
public final class ClusterMember implements ClusterTracker.Follower {
  /** All that a cache server is in one cluster. */
  public record Life(OwnerAgent agent, Store agentStore, Cache cache) {}

  private final Affiliation affiliation;
  private final Consumer<ClusterId> onJoin;
  private final Supplier<Life> starter;
  private final ClusterTracker tracker;
  private volatile Life life;
  private boolean closed;

  /**
   * Starts the first life, which waits for the controllers to name their cluster.
   *
   * @param loop the loop of every life's agent
   * @param onJoin hears of each cluster before any link to it opens
   */
  public ClusterMember(
      Network network,
      Loop loop,
      List<Address> controllers,
      Supplier<Life> starter,
      Consumer<ClusterId> onJoin) {
    this.affiliation = network.affiliation();
    this.onJoin = onJoin;
    this.starter = starter;
    affiliation.stopAdopting();
    this.life = starter.get();
    this.tracker = new ClusterTracker(network, loop, controllers, this);
  }

  /** For any thread. */
  public Life life() {
    return life;
  }

  /** For any thread. */
  public Optional<String> trouble() {
    return life.agent().trouble().map(why -> tracker.trouble().or(tracker::vacancy).orElse(why));
  }

  @Override
  public synchronized void follow(@Nullable ClusterId from, ClusterId to) {
    if (closed) {
      return;
    }
    if (from != null) {
      affiliation.change(from, null);
      life.cache().close();
      life.agentStore().close(); // Or an install that waits there would reach the new storage.
    }
    onJoin.accept(to);
    if (from != null) {
      life = starter.get();
    }
    affiliation.join(to);
  }

  /** As {@link Cache#close}. */
  public synchronized CompletableFuture<Void> close() {
    closed = true;
    tracker.close();
    return life.cache().close();
  }
}
