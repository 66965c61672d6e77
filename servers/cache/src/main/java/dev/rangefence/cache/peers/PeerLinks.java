package dev.rangefence.cache.peers;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** One loop's links to other cache servers, which all of its clients share. On that loop. */
public final class PeerLinks {
  /** After a cut has healed, a new link may work long before the old one does. */
  static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Network network;
  private final Loop loop;
  private final Supplier<ClusterVersion> clusterVersion;
  private final Map<Address, SharedLink> links = new LinkedHashMap<>();

  public PeerLinks(Network network, Loop loop, Supplier<ClusterVersion> clusterVersion) {
    this.network = network;
    this.loop = loop;
    this.clusterVersion = clusterVersion;
  }

  /** Opens a channel for one client. While some server may be of 0.5, that is a whole link. */
  public Link<CacheMessage> connect(Address server, Receiver<CacheMessage> receiver) {
    if (!clusterVersion.get().isAtLeast(ClusterVersion.V0_6)) {
      return network.connect(server, CacheMessage.PROTOCOL, loop, receiver);
    }
    SharedLink link = links.get(server);
    if (link == null || !link.worksWithin(PATIENCE)) {
      links.values().removeIf(PeerLinks::closeIfBroken);
      link = new SharedLink(end -> network.connect(server, ChannelMessage.PROTOCOL, loop, end));
      links.put(server, link);
    }
    return link.open(receiver);
  }

  private static boolean closeIfBroken(SharedLink link) {
    boolean broken = !link.worksWithin(PATIENCE);
    if (broken) {
      link.close();
    }
    return broken;
  }

  /** From any thread. */
  public void close() {
    loop.run(() -> links.values().forEach(SharedLink::close));
  }
}
