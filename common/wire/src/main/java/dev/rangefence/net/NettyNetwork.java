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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Opens links over TCP, on loops that came from {@link Loops}. All are to one cluster. */
public final class NettyNetwork implements Network {
  private final AtomicReference<Identity> identity;
  private final Affiliation affiliation = new Affiliation();
  private final Security security;
  private final HostLookup hosts = new HostLookup();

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
    return handshake.dial(address, hosts, receiver);
  }

  @Override
  public Affiliation affiliation() {
    return affiliation;
  }

  @Override
  public void alsoLookUpWith(Function<Address, CompletableFuture<List<String>>> source) {
    hosts.useSecondSource(source);
  }
}
