package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.peers.ChannelMessage;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What B passes on to A for its clients. */
class SharedLinksTest extends Story {
  private static final int CLIENTS = 20;
  private static final int LOOPS = 2;

  private int writers;

  private RawClient pausing(String key) {
    RawClient reader = clientOf(b);
    for (int number = 1; number <= 2; number++) { // The first only opens the channel.
      reader.call(
          new Request.RelayPause(
              new Request.Pause(number, 0, new long[] {Key.of(key).position()})));
      settle();
    }
    return reader;
  }

  private RawClient relayed() {
    RawClient writer =
        new RawClient(world.process("writer-" + ++writers, Role.CLIENT), "b", a.clock());
    assertThat(await(writer.call(new Request.Relay(a.identity().address()))))
        .isInstanceOf(Reply.Pong.class);
    return writer;
  }

  private CompletableFuture<CacheMessage> put(String key) {
    CompletableFuture<CacheMessage> write = client.put(key, "v");
    settle();
    return write;
  }

  @Test
  void pausesOfManyClientsShareALinkAndEndOneByOne() {
    List<RawClient> readers = IntStream.range(0, CLIENTS).mapToObj(i -> pausing("k" + i)).toList();
    assertThat(b.process().dials()).isEqualTo(LOOPS);
    CompletableFuture<CacheMessage> first = put("k0");
    CompletableFuture<CacheMessage> third = put("k2");
    assertThat(first).isNotDone();

    readers.getFirst().call(new Request.Resume(2)); // Every client has a reader of this number.
    settle();
    assertThat(first).isDone();
    assertThat(third).isNotDone();

    readers.get(2).call(new Request.Farewell());
    settle();
    assertThat(third).isDone();
  }

  @Test
  void writesOfManyClientsShareALinkAndEachGetsItsOwnOutcome() {
    List<RawClient> all = IntStream.range(0, CLIENTS).mapToObj(_ -> relayed()).toList();

    List<CompletableFuture<CacheMessage>> writes =
        IntStream.range(0, CLIENTS).mapToObj(i -> all.get(i).put("k" + i, "v")).toList();

    for (int i = 0; i < CLIENTS; i++) {
      assertThat(committed(writes.get(i))).isEqualTo(storage.peek(Key.of("k" + i)).version());
    }
    assertThat(b.process().dials()).isEqualTo(LOOPS);
  }

  @Test
  void aLinkThatIsStuckGivesWayToANewOne() {
    IntStream.range(0, LOOPS).forEach(_ -> relayed());
    for (int loop = 0; loop < LOOPS; loop++) {
      world.wires().holdAt("b", "a", ChannelMessage.Open.class::isInstance);
      clientOf(b).call(new Request.Relay(a.identity().address()));
      settle();
    }
    world.runFor(Duration.ofSeconds(5));

    committed(relayed().put("k", "v"));
  }

  @Test
  void anOwnerOfTheLastReleaseGetsALinkOfTheKindThatItKnows() {
    a.process().stopServing(ChannelMessage.PROTOCOL);
    b.owner().clusterVersion = ClusterVersion.V0_5;

    committed(relayed().put("k", "v"));
  }
}
