package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.time.Loop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shipped gateway with {@code plain-writes = none}, on a simulated process's loop. */
public final class SimGateway {
  private static final Duration POLL = Duration.ofMillis(1);

  private final Loop loop;
  private final LoopContext context;

  /** The client must run on {@code loop}. */
  public SimGateway(Loop loop, RangefenceClient client) {
    this.loop = loop;
    MemoryPool memory = new MemoryPool(64 << 20);
    context =
        new LoopContext(
            client,
            loop.clock(),
            loop,
            null,
            Optional::empty,
            new Turns(loop),
            memory,
            new LargeReads(loop.clock()),
            new GatewayMeters(new SimpleMeterRegistry(), List.of(client), List.of(), memory),
            PlainWriters.parse(PlainWriters.NONE),
            null);
  }

  /** Sends lines of commands on a new connection, and gives the lines of their replies. */
  public CompletableFuture<List<String>> send(String commands) {
    CompletableFuture<List<String>> replies = new CompletableFuture<>();
    byte[] wire = (commands + "\nQUIT\n").replace("\n", "\r\n").getBytes(US_ASCII);
    loop.execute(() -> {
      EmbeddedChannel channel = new EmbeddedChannel();
      channel.freezeTime();
      RedisSession.attach(channel, context, 1);
      channel.writeInbound(Unpooled.wrappedBuffer(wire));
      collect(channel, new StringBuilder(), replies);
    });
    return replies;
  }

  private void collect(
      EmbeddedChannel channel, StringBuilder text, CompletableFuture<List<String>> replies) {
    channel.runPendingTasks();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(US_ASCII));
      part.release();
    }
    if (channel.isOpen()) {
      loop.schedule(POLL, () -> collect(channel, text, replies));
    } else {
      List<String> lines = text.toString().lines().toList();
      replies.complete(lines.subList(0, lines.size() - 1));
    }
  }
}
