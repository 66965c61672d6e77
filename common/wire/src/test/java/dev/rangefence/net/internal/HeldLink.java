package dev.rangefence.net.internal;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** An open link on a {@link HeldSocket}, whose loop and clock move only when the test says so. */
class HeldLink<M> implements Receiver<M> {
  final EmbeddedChannel channel = new EmbeddedChannel();
  final HeldSocket socket;
  final SocketLink<M> link;
  final List<Long> calls = new ArrayList<>();
  final List<M> messages = new ArrayList<>();
  final List<Closure> closures = new ArrayList<>();

  /** Apart from the link's channel, whose closing would run the tasks and cancel the timers. */
  final EmbeddedChannel loop = new EmbeddedChannel();

  HeldLink(Codec<M> codec, HeldSocket socket, Cipher cipher, Backlog backlog) {
    this.socket = socket;
    loop.freezeTime();
    Protocol<M> protocol =
        new Protocol<>("test", 1, codec, Set.of(), Set.of(), Protocol.Audience.ANYONE, 24 << 20);
    link =
        new SocketLink<>(
            channel, protocol, new NettyLoop(loop.eventLoop()), new Affiliation(), backlog);
    link.deliverTo(this);
    link.attach(socket, cipher);
    link.begin(
        () ->
            link.identify(
                Peer.trusted("", "peer", Role.CLIENT), null, ClusterVersion.CURRENT, null),
        Unpooled.EMPTY_BUFFER);
  }

  final void receive(ByteBuf bytes) {
    socket.unread.writeBytes(bytes);
    socket.listener.onReadable(false);
    loop.runPendingTasks();
  }

  @Override
  public void onMessage(long call, M message) {
    calls.add(call);
    messages.add(message);
  }

  @Override
  public void onClosed(Closure why) {
    closures.add(why);
  }
}
