package dev.rangefence.net.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Real servers on loopback that send each message back, stamped with its sender's rights. */
final class Echoes implements AutoCloseable {
  record Echo(String text, Bytes body) {}

  static final Protocol<Echo> ECHO =
      Protocol.of("echo", 1, Echo.class, Role.CLIENT, Role.CACHE).servedBy(Role.STORAGE);
  static final Identity NODE = new Identity("alpha", "storage-1", Role.STORAGE);
  static final Identity CLIENT = Identity.client("app");
  static final Duration PATIENCE = Duration.ofSeconds(60);

  final Loops loops = new Loops("test", 3);

  private final List<NettyServer> servers = new ArrayList<>();

  NettyServer bind(Identity node, Security security) {
    return bind(node, new Affiliation(), security);
  }

  private NettyServer bind(Identity node, Affiliation affiliation, Security security) {
    NettyServer server = NettyServer.bind(Address.loopback(0), node, affiliation, security, loops);
    servers.add(server);
    return server;
  }

  Address start(Identity node, Security security) {
    return start(node, new Affiliation(), security);
  }

  Address start(Identity node, Affiliation affiliation, Security security) {
    NettyServer server = bind(node, affiliation, security);
    server.answer(
        ECHO,
        loops.next(),
        (peer, echo) ->
            completedFuture(new Echo(new TreeSet<>(peer.rights()).toString(), echo.body())));
    return server.address();
  }

  Caller<Echo> caller(Identity identity, Security security) {
    return new Caller<>(new NettyNetwork(identity, security), ECHO, loops.next());
  }

  static CompletableFuture<Echo> ping(Caller<Echo> caller, Address to) {
    return caller.call(to, new Echo("", Bytes.EMPTY), PATIENCE);
  }

  @Override
  public void close() {
    servers.forEach(NettyServer::close);
    loops.close();
  }
}
