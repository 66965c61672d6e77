package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Servers stand still for a while, and the application goes on reading. */
class StallTest {
  private static final List<String> SERVERS = List.of("a", "b", "c", "d");

  private final FakeCluster cluster = new FakeCluster(SERVERS);
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  private void stallWhileReading() {
    for (String server : SERVERS) {
      cluster.process(server).pause();
      cluster.world.wires().delay(server, "app", ofMillis(20));
    }
    cluster.world.after(0, () -> client.getAsync(Key.of("first")));
    cluster.world.runFor(ofSeconds(1));
    for (int i = 0; i < 2000; i++) {
      reads.add(client.getAsync(Key.of("k" + i)));
      cluster.world.runFor(ofMillis(1));
    }
  }

  @Test
  void theBacklogDoesNotSwampTheFirstServerThatIsBack() {
    stallWhileReading();
    cluster.process("b").resume();
    cluster.world.runFor(ofMillis(40));
    cluster.process("a").resume();
    cluster.world.runFor(ofSeconds(1));

    assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    assertThat(keysAtBackups()).isBetween(1, 300);
  }

  @Test
  void mostLinksOutliveAStallOfAllServers() {
    readFromEach();
    stallWhileReading();
    for (int second = 3; second < 7; second++) {
      client.getAsync(Key.of("k"));
      cluster.world.runFor(ofSeconds(1));
    }
    int before = cluster.linksAccepted();
    SERVERS.forEach(server -> cluster.process(server).resume());
    readFromEach();

    assertThat(cluster.linksAccepted() - before).isOne();
  }

  @Test
  void whileMostServersAreBehindALateOwnerIsWaitedFor() {
    cluster.loopDelayNanos = ofMillis(60).toNanos();
    readFromEach();
    cluster.process("a").pause();
    CompletableFuture<?> read = client.getAsync(Key.of("k"));

    cluster.world.runFor(ofMillis(1500));
    assertThat(keysAtBackups()).isZero();
    cluster.world.runFor(ofMillis(600));
    assertThat(read).isCompleted();
  }

  /** Leaves all keys with the first server. */
  private void readFromEach() {
    for (int i = SERVERS.size() - 1; i >= 0; i--) {
      cluster.moveAllTo(SERVERS.get(i));
      for (int read = 0; read < 2; read++) {
        cluster.world.runFor(ofMillis(500));
        cluster.world.await(client.getAsync(Key.of("k")));
      }
    }
  }

  private int keysAtBackups() {
    return cluster.heard(Request.Read.class).filter(Request.Read::backup).mapToInt(read -> read.asks().size()).sum();
  }
}
