package dev.rangefence.net.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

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

  /**
   * Has large messages echoed over a bare link, some with a small one behind them, and sends
   * nothing more until they are back. So a reader that waits for one byte too many waits for ever.
   */
  void assertLargeRepliesArrive(Address server, Identity identity, Security security)
      throws InterruptedException {
    Loop loop = loops.next();
    BlockingQueue<Bytes> replies = new LinkedBlockingQueue<>();
    Link<Echo> link =
        CompletableFuture.supplyAsync(
                () ->
                    new NettyNetwork(identity, security)
                        .connect(server, ECHO, loop, (call, echo) -> replies.add(echo.body())),
                loop)
            .join();
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      byte[] large = new byte[random.nextInt(1 << (16 + round % 7))];
      random.nextBytes(large);
      List<Bytes> sent = List.of(Bytes.wrap(large), Bytes.utf8("small")).subList(0, 1 + round % 2);
      loop.execute(() -> sent.forEach(body -> link.send(1, new Echo("", body))));
      for (Bytes body : sent) {
        assertThat(replies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isEqualTo(body);
      }
    }
  }

  @Override
  public void close() {
    servers.forEach(NettyServer::close);
    loops.close();
  }
}
