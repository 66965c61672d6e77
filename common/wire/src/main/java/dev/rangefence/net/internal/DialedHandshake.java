package dev.rangefence.net.internal;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dialing end's handshake: connect, preamble, TLS, hello, welcome. The hello may hold a secret,
 * so it waits until the server has shown a certificate for a role that serves the protocol.
 */
public final class DialedHandshake<M> extends Handshake {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

  private final Protocol<M> protocol;
  private final Security security;
  private final AtomicReference<Identity> identity;
  private final Affiliation affiliation;
  private final SocketLink<M> link;
  private @Nullable ClusterId claimed;

  public DialedHandshake(
      Protocol<M> protocol,
      Loop loop,
      Security security,
      AtomicReference<Identity> identity,
      Affiliation affiliation) {
    super(Sockets.newChannel());
    this.link = new SocketLink<>(channel, protocol, loop, affiliation, null);
    this.affiliation = affiliation;
    this.protocol = protocol;
    this.security = security;
    this.identity = identity;
  }

  /** Inside the link's loop. */
  public Link<M> dial(Address address, HostLookup hosts, Receiver<M> receiver) {
    link.deliverTo(receiver);
    link.endUnlessOpenIn(HANDSHAKE_TIMEOUT);
    channel.pipeline().addLast(this);
    NettyLoop.unwrap(link.loop()).register(channel);
    hosts
        .targetFor(address)
        .thenAcceptAsync(target -> connect(address, target, hosts), link.loop());
    return link;
  }

  private void end(Closure why) {
    ending.end(why);
  }

  @Override
  void onEnd(Closure why) {
    link.loop().run(() -> link.end(why));
  }

  private void connect(Address address, InetSocketAddress target, HostLookup hosts) {
    if (target.isUnresolved()) {
      hosts.doubt(address);
      end(Closure.lost("unknown host"));
    } else if (!ending.ended()) {
      channel
          .connect(target)
          .addListener(connected -> {
            if (connected.isSuccess()) {
              greet();
            } else {
              hosts.doubt(address);
              end(Closure.lost(String.valueOf(connected.cause().getMessage())));
            }
          });
      if (HostLookup.isName(address)) {
        endIfMoved(address, target, hosts);
      }
    }
  }

  /** A container's former address often drops packets, which would use up the whole timeout. */
  private void endIfMoved(Address address, InetSocketAddress target, HostLookup hosts) {
    link.loop()
        .schedule(
            LOOK_AGAIN,
            () -> {
              if (isConnecting()) {
                hosts.doubt(address);
                hosts
                    .targetFor(address)
                    .thenAcceptAsync(
                        now -> {
                          if (isConnecting() && !now.isUnresolved() && !now.equals(target)) {
                            end(Closure.lost("the host has another address now"));
                          }
                        },
                        link.loop());
                endIfMoved(address, target, hosts);
              }
            });
  }

  private boolean isConnecting() {
    return !ending.ended() && channel.isOpen() && !channel.isActive();
  }

  private void greet() {
    Identity me = identity.get();
    Preamble preamble = new Preamble(me.name(), me.role(), Tls.of(security).encryption());
    channel.writeAndFlush(preamble.writeTo(channel.alloc().buffer()), channel.voidPromise());
    SslContext tls = Tls.of(security).dialing();
    if (tls == null) {
      sendHello();
      return;
    }
    SslHandler handler = Tls.newHandler(tls, channel);
    channel.pipeline().addFirst(handler);
    handler
        .handshakeFuture()
        .addListener(done -> {
          if (done.isSuccess()) {
            onSecured();
          } else if (TlsFailure.foundNoCommonKind(done.cause())
              && Tls.of(security).noteRareKey(tls)) {
            end(Closure.DIAL_AGAIN);
          }
        });
  }

  private void onSecured() {
    Role own = identity.get().role();
    if (Stream.of(Role.values())
        .anyMatch(role -> protocol.isServedBy(role, own) && Certified.as(role, channel))) {
      sendHello();
    } else {
      end(wrongRole("the server's certificate is for another role"));
    }
  }

  private void sendHello() {
    claimed = affiliation.id();
    send(
        Control.callFor(ClusterVersion.CURRENT),
        new Control.Hello(
            identity.get(),
            claimed,
            affiliation.isAdopting(),
            protocol.name(),
            protocol.version(),
            Tls.of(security).login()));
  }

  @Override
  void onControl(Control message) {
    if (message instanceof Control.Goodbye goodbye) {
      end(goodbye.why());
    } else if (peerIsTooOld()) {
      end(Closure.TOO_OLD);
    } else if (message instanceof Control.Welcome welcome) {
      onWelcome(welcome);
    } else {
      throw outOfTurn();
    }
  }

  private void onWelcome(Control.Welcome welcome) {
    Identity node = welcome.node();
    if (security.enabled() && !Certified.as(node.role(), channel)) {
      end(Closure.rejected(node.name() + " has no certificate for role " + node.role().label()));
      return;
    }
    if (!protocol.isServedBy(node.role(), identity.get().role())) {
      end(wrongRole(node.name() + " is a " + node.role().label() + " node"));
      return;
    }
    Identity me =
        identity.updateAndGet(was ->
            was.cluster().isEmpty() ? new Identity(node.cluster(), was.name(), was.role()) : was);
    if (!me.cluster().equals(node.cluster())) {
      end(Closure.rejected(AccessCheck.otherCluster(me, node)));
      return;
    }
    Peer server = Peer.trusted(node.cluster(), node.name(), node.role()).in(welcome.cluster());
    Closure mismatch = affiliation.checkWelcome(protocol, claimed, server);
    if (mismatch != null) {
      end(mismatch);
      return;
    }
    ClusterId cluster = affiliation.idOfLink(claimed, server);
    UsersGossip gossip = UsersGossip.of(Tls.of(security), me.role(), server, cluster, version());
    handOver(link, () -> link.identify(server, cluster, version(), gossip));
  }

  private Closure wrongRole(String found) {
    return Closure.rejected(found + ", which does not serve '" + protocol.name() + "'");
  }
}
