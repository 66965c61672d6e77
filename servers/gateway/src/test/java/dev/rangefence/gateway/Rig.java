package dev.rangefence.gateway;

import static java.net.InetAddress.getLoopbackAddress;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.rangefence.core.time.Clock;
import dev.rangefence.net.Accounts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One Redis connection with no socket, on a clock that the test moves. */
final class Rig implements Clock {
  final ScriptedClient client;

  /** Has the cluster's keys that are marks, so that {@link #client} has only the users'. */
  final ScriptedClient marks;

  final EmbeddedChannel channel;

  /** Has the gateway's timers, since those of {@link #channel} end with it. */
  private final EmbeddedChannel gateway = new EmbeddedChannel();

  final MemoryPool memory;
  final LoopContext shard;
  private long nowNanos;

  Rig() {
    this(null, 64 << 20);
  }

  Rig(Accounts accounts, long memoryBytes) {
    this(accounts, new MemoryPool(memoryBytes));
  }

  Rig(Accounts accounts, MemoryPool memory) {
    this(
        accounts,
        memory,
        new ScriptedClient(),
        new ScriptedClient(),
        Caller.RECONNECT_TIME,
        getLoopbackAddress());
  }

  /** A connection to another gateway of the same cluster, which started {@code age} ago. */
  Rig(Rig peer, Duration age) {
    this(peer, age, getLoopbackAddress());
  }

  Rig(Rig peer, Duration age, InetAddress from) {
    this(null, new MemoryPool(1 << 20), peer.client, peer.marks, age, from);
  }

  private Rig(
      Accounts accounts,
      MemoryPool memory,
      ScriptedClient client,
      ScriptedClient marks,
      Duration age,
      InetAddress from) {
    this.channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(from, 1);
          }
        };
    this.memory = memory;
    this.client = client;
    this.marks = marks;
    nowNanos = age.toNanos();
    shard = attach(accounts, new Turns(), new Resends(this));
  }

  /** Another connection to the same gateway. */
  Rig(Rig first) {
    channel = new EmbeddedChannel();
    memory = first.memory;
    client = first.client;
    marks = first.marks;
    nowNanos = first.nowNanos;
    LoopContext other = first.shard;
    shard = attach(other.accounts(), other.turns(), other.resends());
  }

  /** Says which library it is, as stock clients do on each connection. */
  Rig as(String library) {
    ask("CLIENT SETINFO lib-name " + library);
    return this;
  }

  private LoopContext attach(Accounts accounts, Turns turns, Resends resends) {
    channel.freezeTime(); // Or its timers would also go by the machine's clock.
    gateway.freezeTime();
    GatewayMeters meters =
        new GatewayMeters(new SimpleMeterRegistry(), List.of(client), List.of(), memory);
    LoopContext context =
        new LoopContext(
            client,
            this,
            channel.eventLoop(),
            accounts,
            memory,
            new LargeReads(this),
            meters,
            turns,
            new Marks(marks, this, gateway.eventLoop()),
            0,
            resends);
    RedisSession.attach(channel, context, 7);
    return context;
  }

  static String encode(String... words) {
    StringBuilder wire = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      wire.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return wire.toString();
  }

  /** Sends commands as a client would, in one pipeline, and returns the replies so far. */
  String ask(String... commands) {
    return send(wireOf(commands));
  }

  /** As {@link #ask}, in two packets, of which the second starts with {@code cut}. */
  String askInTwo(String cut, String... commands) {
    String wire = wireOf(commands);
    return send(wire.substring(0, wire.indexOf(cut))) + send(wire.substring(wire.indexOf(cut)));
  }

  static String wireOf(String... commands) {
    StringBuilder wire = new StringBuilder();
    for (String command : commands) {
      wire.append(encode(command.split(" ", -1)));
    }
    return wire.toString();
  }

  String send(String wire) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(wire.getBytes(ISO_8859_1)));
    }
    return replies();
  }

  /** What has been sent since the last call, with each line's end as a bar. */
  String replies() {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(ISO_8859_1));
      part.release();
    }
    return text.toString().replace("\r\n", "|");
  }

  /** Lets the held operation at {@code index} end, after {@code time} has passed. */
  String finish(int index, Duration time) {
    nowNanos += time.toNanos();
    client.held.remove(index).finish().run();
    return replies();
  }

  /** Lets time pass in which no operation ends. */
  void pass(Duration time) {
    nowNanos += time.toNanos();
    gateway.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
    gateway.runPendingTasks();
    channel.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
  }

  /** As when the client, or a proxy, closes its side. Returns the replies so far. */
  String endInput() {
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    return replies();
  }

  void drain() {
    channel.pipeline().fireUserEventTriggered(RedisSession.Event.DRAIN);
    channel.runPendingTasks();
  }

  /** Makes the connection look as if its client had stopped, or resumed, reading. */
  void setWritable(boolean writable, Duration after) {
    nowNanos += after.toNanos();
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
    channel.runPendingTasks();
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
