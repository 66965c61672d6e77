package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client on real threads with no call open, whose caller therefore sends its own request. */
class IdleClientTest {
  private static final Key KEY = Key.of("key");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Loops loops = new Loops("server", 1);
  private final NettyServer server =
      NettyServer.bind(
          Address.loopback(0),
          new Identity("alpha", "cache-1", Role.CACHE),
          new Affiliation(),
          Security.none(),
          loops);
  private final AtomicInteger links = new AtomicInteger();
  private RangefenceClient client;

  @BeforeEach
  void start() {
    server.serve(
        CacheMessage.PROTOCOL,
        loops.list(),
        link -> {
          links.incrementAndGet();
          return (call, message) -> answer(link, call, message);
        });
    client =
        RangefenceClient.builder(List.of(server.address()))
            .copies(Copies.NONE)
            .readTimeout(Duration.ofHours(1))
            .build();
    client.get(KEY);
  }

  @AfterEach
  void end() {
    client.close();
    server.close();
    loops.close();
  }

  private void answer(Link<CacheMessage> link, long call, CacheMessage message) {
    if (message.equals(new Request.AwaitMap(0))) {
      List<CacheServer> self = List.of(new CacheServer(1, "cache-1", server.address()));
      List<MapUpdate.Span> all = List.of(new MapUpdate.Span(Interval.ALL, 1));
      link.send(call, new Reply.NewMap(new MapUpdate(0, 1, self, all, List.of())));
    } else if (message instanceof Request.Ping) {
      link.send(call, new Reply.Pong(1, 0, ServerTime.now(link.loop().clock()), 0));
    } else if (message instanceof Request.Read) {
      AnswerBatch one = new AnswerBatch(1);
      one.found(0, false, 0, 1, Bytes.EMPTY);
      link.send(call, new Reply.Answers(1, 0, true, 0, one));
    }
  }

  @Test
  void aStackThatIsNearlyFullTearsNothing() {
    CompletableFuture<Integer> answered =
        CompletableFuture.supplyAsync(
            this::readAtEachDepth, task -> new Thread(null, task, "deep", 192 << 10).start());

    assertThat(answered).succeedsWithin(PATIENCE).isNotEqualTo(0);
    assertThat(links).hasValue(1);
  }

  @SuppressWarnings("InfiniteRecursion") // Down to the end of the stack.
  private int readAtEachDepth() {
    int answered = 0;
    try {
      answered = readAtEachDepth();
      return answered + (client.getAsync(KEY).join().found() ? 1 : 0);
    } catch (StackOverflowError full) {
      return answered;
    }
  }
}
