package dev.rangefence.net;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.DialedHandshake;
import dev.rangefence.net.internal.HostLookup;
import dev.rangefence.net.internal.UnopenedLink;
import io.netty.channel.ChannelException;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Opens links over TCP, on loops that came from {@link Loops}. All are to one cluster. */
public final class NettyNetwork implements Network {
  /** Looking up a name blocks, so it is kept off the loops. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rangefence-lookup", true));

  private final AtomicReference<Identity> identity;
  private final Affiliation affiliation = new Affiliation();
  private final Security security;
  private final ConcurrentMap<Address, CompletableFuture<InetSocketAddress>> lookups =
      new ConcurrentHashMap<>();

  public NettyNetwork(Identity identity, Security security) {
    this.identity = new AtomicReference<>(identity);
    this.security = security;
  }

  @Override
  public <M> Link<M> connect(
      Address address, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    DialedHandshake<M> handshake;
    try {
      handshake = new DialedHandshake<>(protocol, loop, security, identity, affiliation);
    } catch (ChannelException noSocket) {
      Closure why =
          Closure.lost(
              "cannot open a socket: "
                  + Objects.requireNonNullElse(noSocket.getCause(), noSocket).getMessage());
      loop.execute(() -> receiver.onClosed(why));
      return new UnopenedLink<>(loop);
    }
    return handshake.dial(resolve(address), receiver);
  }

  @Override
  public Affiliation affiliation() {
    return affiliation;
  }

  /** Runs at most one look-up per address at a time, so that a dead resolver costs few threads. */
  private CompletableFuture<InetSocketAddress> resolve(Address address) {
    if (NetUtil.isValidIpV4Address(address.host())) {
      return CompletableFuture.completedFuture(HostLookup.of(address));
    }
    CompletableFuture<InetSocketAddress> lookup =
        lookups.computeIfAbsent(
            address,
            unused -> CompletableFuture.supplyAsync(() -> HostLookup.of(address), LOOKUPS));
    return lookup.whenComplete((found, failure) -> lookups.remove(address, lookup));
  }
}
