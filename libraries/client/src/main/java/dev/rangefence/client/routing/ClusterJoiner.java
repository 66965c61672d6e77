package dev.rangefence.client.routing;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.CacheServer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Has a client join one cluster, and says why it cannot work with what it finds (I3). */
final class ClusterJoiner implements ClusterTracker.Joiner {
  private final Network network;
  private final Loop loop;
  private final MapFollower maps;
  private final Runnable onJoined;
  private @Nullable ClusterTracker tracker;
  private Timer watch = Timer.NONE;

  ClusterJoiner(Network network, Loop loop, MapFollower maps, Runnable onJoined) {
    this.network = network;
    this.loop = loop;
    this.maps = maps;
    this.onJoined = onJoined;
  }

  void start(List<Address> seeds, int randomChoice) {
    Affiliation affiliation = network.affiliation();
    if (seeds.size() > 1) {
      affiliation.stopAdopting(); // One of them may have been taken over by another cluster.
    }
    watch = affiliation.watch(() -> loop.execute(this::onAffiliationChanged));
    List<Address> shuffled = new ArrayList<>(seeds);
    Collections.rotate(shuffled, randomChoice);
    tracker = new ClusterTracker(network, loop, shuffled, this);
  }

  private void onAffiliationChanged() {
    if (tracker != null) {
      onJoined.run();
    }
  }

  @Override
  public List<Address> servers() {
    return maps.map().servers().stream()
        .limit(ClusterTracker.SAMPLE)
        .map(CacheServer::address)
        .toList();
  }

  @Override
  public void join(ClusterId cluster) {
    network.affiliation().join(cluster);
  }

  /** Why the client cannot settle on a cluster, if that is so. */
  Optional<String> trouble() {
    return tracker == null ? Optional.empty() : tracker.trouble();
  }

  /** Says so if the client's addresses lead to no cluster yet. */
  Optional<String> vacancy() {
    return tracker == null ? Optional.empty() : tracker.vacancy();
  }

  void close() {
    watch.cancel();
    if (tracker != null) {
      tracker.close();
      tracker = null;
    }
  }
}
