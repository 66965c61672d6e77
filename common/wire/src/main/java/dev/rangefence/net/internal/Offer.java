package dev.rangefence.net.internal;

import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A protocol that a server offers, and the loops that its links live on. */
final class Offer<M> {
  private final Protocol<M> protocol;
  private final List<Loop> loops;
  private final Function<Link<M>, Receiver<M>> accept;
  private final AtomicInteger turn = new AtomicInteger();

  Offer(Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
    this.protocol = protocol;
    this.loops = List.copyOf(loops);
    this.accept = accept;
  }

  Protocol<M> protocol() {
    return protocol;
  }

  /** Moves an admitted socket to its loop. The dialer is silent until it is welcomed from there. */
  void adopt(Handshake done, AccessCheck.Admitted caller, AccessCheck access) {
    Channel channel = done.channel;
    Loop loop = loops.get(Math.floorMod(turn.getAndIncrement(), loops.size()));
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(left ->
            NettyLoop.unwrap(loop)
                .register(channel)
                .addListener(joined -> loop.execute(() -> open(done, loop, caller, access))));
  }

  private void open(Handshake done, Loop loop, AccessCheck.Admitted caller, AccessCheck access) {
    if (!done.channel.isActive()) {
      return;
    }
    Backlog backlog = new Backlog(Backlog.OF_PROCESS);
    SocketLink<M> link =
        new SocketLink<>(done.channel, protocol, loop, access.affiliation(), backlog);
    done.handOver(
        link,
        () -> {
          link.chargeTo(caller.budget());
          UsersGossip gossip =
              UsersGossip.of(
                  Tls.of(access.security()),
                  access.node().role(),
                  caller.peer(),
                  caller.cluster(),
                  done.version());
          link.identify(caller.peer(), caller.cluster(), done.version(), gossip);
          link.sendControl(
              Control.callFor(done.version()),
              new Control.Welcome(access.node(), caller.cluster()));
          link.deliverTo(accept.apply(link));
        });
  }
}
