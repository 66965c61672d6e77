package dev.rangefence.net.internal;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.Security;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's one port. */
public final class NettyServer implements Server, AutoCloseable {
  private final Map<String, Offer<?>> offers = new ConcurrentHashMap<>();
  private final Connections connections;
  private final AccessCheck access;
  private final Channel listener;
  private final Address address;

  private NettyServer(Address requested, AccessCheck access, Loops loops) {
    this.access = access;
    this.connections = new Connections(access.node().role());
    // Their rights are gone already. With no link, clients turn to other servers.
    if (access.security().enabled()) {
      Tls.of(access.security()).fence().whenOutdated(connections::closeThoseOfUsers);
    }
    ClusterQuery.serve(this, loops.next(), access.affiliation());
    listener =
        Sockets.listen(
            requested, Tls.of(access.security()).accepting() != null, loops, this::receive);
    address =
        new Address(requested.host(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  /**
   * Starts to listen, on any free port if the address gives 0. Handshakes run on {@code loops}.
   *
   * @throws IllegalArgumentException if the address is beyond loopback and there are no
   *     certificates
   * @throws java.io.UncheckedIOException if the port cannot be had
   */
  public static NettyServer bind(
      Address address, Identity identity, Affiliation affiliation, Security security, Loops loops) {
    return bind(address, identity, affiliation, security, any -> true, loops);
  }

  /** The same for a node that, under TLS, takes clients and gateways only at times. */
  public static NettyServer bind(
      Address address,
      Identity identity,
      Affiliation affiliation,
      Security security,
      Predicate<Protocol<?>> takesUsers,
      Loops loops) {
    return new NettyServer(
        address, new AccessCheck(identity, affiliation, security, takesUsers), loops);
  }

  /** Lowers the limit on connections. Those that are open stay. */
  public void limitConnectionsTo(long most) {
    connections.limitTo(most);
  }

  /** Ends the links of clients and gateways. */
  public void closeLinksOfUsers() {
    connections.closeThoseOfUsers();
  }

  /** Where it listens. */
  public Address address() {
    return address;
  }

  @Override
  public <M> void serve(
      Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
    offers.put(protocol.name(), new Offer<>(protocol, loops, accept));
  }

  private void receive(Channel channel) {
    if (connections.accept(channel)) {
      AcceptedHandshake.receive(channel, access, offers, connections);
    }
  }

  /** Frees the port, and closes every link that came in through it. */
  @Override
  public void close() {
    if (listener.eventLoop().isShuttingDown()) {
      return;
    }
    ChannelFuture closed = listener.close();
    if (!listener.eventLoop().inEventLoop()) {
      closed.awaitUninterruptibly();
    }
    connections.all().forEach(Channel::close);
  }
}
