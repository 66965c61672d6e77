package dev.rangefence.cache.warmup;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.KnownControllers;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Links from this process to its own port, among the parties of one rehearsal. A party's host name
 * becomes part of each protocol's name, so nothing here can meet a real client or server.
 */
final class PrivateLinks implements Network {
  private final KnownControllers controllers = new KnownControllers();
  private final Network network;
  private final Server server;
  private final Address address;
  private final String prefix;
  private final Map<Protocol<?>, List<Loop>> served = new ConcurrentHashMap<>();

  /** {@code number} is random, in case {@code address} leads to another server that rehearses. */
  PrivateLinks(Network network, Server server, Address address, long number) {
    this.network = network;
    this.server = server;
    this.address = address;
    this.prefix = Long.toHexString(number) + "/";
  }

  /** Where the party that has the made-up address {@code party} accepts its links. */
  Server serverAt(Address party) {
    return new Server() {
      @Override
      public <M> void serve(
          Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
        Protocol<M> own = at(party, protocol);
        served.put(own, loops);
        server.serve(own, loops, accept);
      }
    };
  }

  @Override
  public <M> Link<M> connect(Address party, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    return network.connect(address, at(party, protocol), loop, receiver);
  }

  @Override
  public Affiliation affiliation() {
    return network.affiliation();
  }

  /** The made-up controller must not pass for one of the process's own. */
  @Override
  public KnownControllers controllers() {
    return controllers;
  }

  /** Accepts no more links, and lets go of the parties. */
  void close() {
    served.forEach(this::refuse);
  }

  private <M> void refuse(Protocol<M> protocol, List<Loop> loops) {
    server.serve(protocol, loops, link -> (_, _) -> link.close());
  }

  private <M> Protocol<M> at(Address party, Protocol<M> protocol) {
    return new Protocol<>(
        prefix + party.host() + "/" + protocol.name(),
        protocol.version(),
        protocol.codec(),
        Set.of(Role.CACHE),
        Set.of(),
        protocol.audience(),
        protocol.maxFrameBytes());
  }
}
