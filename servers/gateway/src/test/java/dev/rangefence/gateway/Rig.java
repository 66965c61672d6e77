package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.rangefence.core.time.Clock;
import dev.rangefence.net.Accounts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** One Redis connection with no socket, on a clock that the test moves. */
final class Rig implements Clock {
  final ScriptedClient client;

  final EmbeddedChannel channel = new EmbeddedChannel();
  final MemoryPool memory;
  final LoopContext shard;
  final Queue<Runnable> laterTurns = new ArrayDeque<>();
  boolean countsTurns;
  Optional<String> outdated = Optional.empty();
  private long nowNanos;

  Rig() {
    this(null, 64 << 20);
  }

  Rig(Accounts accounts, long memoryBytes) {
    this(accounts, new MemoryPool(memoryBytes));
  }

  Rig(Accounts accounts, MemoryPool memory) {
    this(accounts, memory, new ScriptedClient(), PlainWriters.parse("*"), null);
  }

  Rig(Accounts accounts, Subletting subletting) {
    this(
        accounts,
        new MemoryPool(1 << 20),
        new ScriptedClient(),
        PlainWriters.parse("*"),
        subletting);
  }

  /** Another connection to the same gateway. */
  Rig(Rig first) {
    this(first.shard.accounts(), first.memory, first.client, first.shard.plainWriters(), null);
  }

  private Rig(
      Accounts accounts,
      MemoryPool memory,
      ScriptedClient client,
      PlainWriters writers,
      Subletting subletting) {
    this.memory = memory;
    this.client = client;
    shard = attach(accounts, writers, subletting);
  }

  /** A connection to another gateway of the same cluster, which has this setting. */
  Rig atAnotherGateway(String plainWrites) {
    return new Rig(
        shard.accounts(), new MemoryPool(1 << 20), client, PlainWriters.parse(plainWrites), null);
  }

  private LoopContext attach(Accounts accounts, PlainWriters writers, Subletting subletting) {
    channel.freezeTime(); // Or its timers would also go by the machine's clock.
    GatewayMeters meters =
        new GatewayMeters(new SimpleMeterRegistry(), List.of(client), List.of(), memory);
    LoopContext context =
        new LoopContext(
            client,
            this,
            channel.eventLoop(),
            accounts,
            () -> outdated,
            new Turns(laterTurns::add),
            memory,
            new LargeReads(this),
            meters,
            writers,
            subletting);
    RedisSession.attach(channel, context, 7).conversation().nameLibrary("RIG");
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

  static String wireOf(String... commands) {
    StringBuilder wire = new StringBuilder();
    for (String command : commands) {
      wire.append(encode(command.split(" ", -1)));
    }
    return wire.toString();
  }

  /** The version that {@code RF.GET key EXACT} gives. */
  String versionOf(String key) {
    String[] lines = ask("RF.GET " + key + " EXACT").split("\\|", -1);
    return lines[lines.length - 2];
  }

  String send(String wire) {
    return sendRaw(wire).replace("\r\n", "|");
  }

  /** The loop has one more turn. While {@link #countsTurns}, it has no others. */
  String nextTurn() {
    laterTurns.remove().run();
    return replies();
  }

  /** As {@link #send}, but leaves the ends of lines as they are. */
  String sendRaw(String wire) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(wire.getBytes(ISO_8859_1)));
    }
    return rawReplies();
  }

  /** What has been sent since the last call, with each line's end as a bar. */
  String replies() {
    return rawReplies().replace("\r\n", "|");
  }

  private String rawReplies() {
    channel.runPendingTasks();
    while (!countsTurns && !laterTurns.isEmpty()) {
      laterTurns.remove().run();
      channel.runPendingTasks();
    }
    StringBuilder text = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(ISO_8859_1));
      part.release();
    }
    return text.toString();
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
    channel.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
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
