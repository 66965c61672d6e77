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
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a client with one cluster, and tells it when the {@link ClusterTracker} moves on (I3). */
final class ClusterFollower implements ClusterTracker.Follower {
  /** Hears of each change, on the loop. */
  interface Listener {
    /** {@code replaced} is false if the client had belonged to no cluster. */
    void onClusterChanged(boolean replaced);
  }

  private final Network network;
  private final Loop loop;
  private final MapFollower maps;
  private final Listener listener;
  private @Nullable ClusterTracker tracker;
  private @Nullable ClusterId cluster;
  private Timer watch = Timer.NONE;

  ClusterFollower(Network network, Loop loop, MapFollower maps, Listener listener) {
    this.network = network;
    this.loop = loop;
    this.maps = maps;
    this.listener = listener;
  }

  void start(List<Address> seeds, int randomChoice) {
    Affiliation affiliation = network.affiliation();
    if (seeds.size() > 1) {
      affiliation.stopAdopting(); // One of them may have been taken over by another cluster.
    }
    watch = affiliation.watch(() -> loop.execute(this::onAffiliationChanged));
    cluster = affiliation.id();
    List<Address> shuffled = new ArrayList<>(seeds);
    Collections.rotate(shuffled, randomChoice);
    tracker = new ClusterTracker(network, loop, shuffled, this);
  }

  private void onAffiliationChanged() {
    ClusterId former = cluster;
    cluster = network.affiliation().id();
    if (tracker != null && !Objects.equals(former, cluster)) {
      listener.onClusterChanged(former != null);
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
  public void follow(@Nullable ClusterId from, ClusterId to) {
    network.affiliation().change(from, to);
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
