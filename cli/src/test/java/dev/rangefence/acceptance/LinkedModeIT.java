package dev.rangefence.acceptance;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.linked.Health;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Values;
import dev.rangefence.net.Loops;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.node.StartupException;
import dev.rangefence.protocol.CacheStats.Count;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Phaser;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class LinkedModeIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String EXAMPLE =
      "../examples/permission-service/src/main/java/example/PermissionService.java";

  private static LocalCluster cluster;
  private static ReservedPorts ports;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.temporary(
            ClusterSpec.defaults()
                .withCount(Role.CONTROLLER, 1)
                .withCount(Role.STORAGE, 1)
                .withCount(Role.CACHE, 1)
                .withCount(Role.GATEWAY, 0));
    cluster.admin().setSharder(false).join();
    ports = ReservedPorts.any(16);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    ports.close();
  }

  @Test
  void anApplicationReadsItsOwnKeysInPlaceAndAllOthersOverTheNetwork() throws Exception {
    Key mine = Key.of("mine");
    Key theirs = Key.of("theirs");
    try (RangefenceClient other = cluster.newClient()) {
      try (LinkedCache app =
          LinkedCache.builder("app", "127.0.0.1:" + ports.port(0)).join(seed())) {
        give(mine, "app");
        give(theirs, "cache-1");
        assertThat(
                Waiting.until(
                    PATIENCE, () -> app.ownerOf(mine).filter(owner -> owner.isSelf()).isPresent()))
            .isTrue();

        for (int round = 0; round < 50; round++) {
          other.put(mine, Bytes.utf8("m" + round));
          app.put(theirs, Bytes.utf8("t" + round));
          assertThat(app.read(List.of(mine, theirs, Key.of("none")), LinkedModeIT::texts))
              .containsExactly("m" + round, "t" + round, "absent");
        }

        var before = app.stats();
        long hitsBefore = app.serverStats().count(Count.HITS);
        MemorySegment leaked = app.read(mine, values -> values.value(0));
        assertThat(app.get(mine).value().toUtf8()).isEqualTo("m49");
        Versioned inAStep = app.snapshot(view -> view.get(mine));
        assertThat(inAStep.value().toUtf8()).isEqualTo("m49");
        assertThat(app.stats().sentWhole())
            .as("nothing went over the network")
            .isEqualTo(before.sentWhole());
        assertThat(app.serverStats().count(Count.HITS)).isEqualTo(hitsBefore + 3);
        assertThat(leaked.isNative() && leaked.isReadOnly()).isTrue();
        assertThatThrownBy(() -> leaked.get(JAVA_BYTE, 0))
            .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> app.read(Collections.nCopies(1025, mine), Values::size))
            .isInstanceOf(ReadException.class);
        assertThatThrownBy(() -> app.read(mine, values -> values.found(1)))
            .as("an earlier, longer query shows nothing")
            .isInstanceOf(IndexOutOfBoundsException.class);
        Values kept = app.read(mine, values -> values);
        assertThatThrownBy(() -> app.read(mine, _ -> kept.found(0)))
            .isInstanceOf(IllegalStateException.class);
        List<String> afterAnInnerRead =
            app.read(
                mine,
                outer -> {
                  assertThat(app.read(theirs, LinkedModeIT::texts)).containsExactly("t49");
                  return texts(outer);
                });
        assertThat(afterAnInnerRead).containsExactly("m49");

        give(mine, "cache-1");
        other.put(mine, Bytes.utf8("after the move"));
        assertThat(app.read(mine, LinkedModeIT::texts)).containsExactly("after the move");
        give(mine, "app");
      }
      assertThat(cluster.admin().locate(mine.position()).join().owner())
          .as("closing hands over")
          .isEqualTo("cache-1");
    }
  }

  @Test
  void aDrainedProcessOwnsNothingAndStillReadsAndWrites() throws Exception {
    Key key = Key.of("drained");
    try (LinkedCache app =
        LinkedCache.builder("leaving", "127.0.0.1:" + ports.port(15)).join(seed())) {
      give(key, "leaving");
      assertThat(Waiting.until(PATIENCE, () -> app.health().state() == Health.State.UP)).isTrue();

      app.drain().join();

      assertThat(app.health().state()).isEqualTo(Health.State.DRAINING);
      assertThat(cluster.admin().ranges().join()).noneMatch(it -> "leaving".equals(it.owner()));
      app.put(key, Bytes.utf8("afterwards"));
      assertThat(app.get(key).value().toUtf8()).isEqualTo("afterwards");
      app.stopServer();
      assertThat(app.health().state()).isEqualTo(Health.State.STOPPED);
    }
  }

  @Test
  void aProcessWhoseServerHasStoppedFindsTheNewOwner() {
    Key key = Key.of("orphan");
    try (LinkedCache app =
        LinkedCache.builder("stopping", "127.0.0.1:" + ports.port(3)).join(seed())) {
      give(key, "stopping");
      app.stopServer();

      assertThat(
              Waiting.until(
                  PATIENCE, () -> app.ownerOf(key).filter(owner -> !owner.isSelf()).isPresent()))
          .isTrue();
    }
  }

  @Test
  void aCallbackThatWaitsForAnotherCallGetsAnError() throws Exception {
    try (Loops loops = new Loops("callbacks", 1)) {
      Loop loop = loops.next();
      try (LinkedCache app =
          LinkedCache.builder("careless", "127.0.0.1:" + ports.port(9))
              .client(client -> client.loop(loop))
              .join(seed())) {
        Runnable waits = () -> app.snapshotAsync(view -> view.listAsync(Prefix.of("{any}"))).join();

        assertThat(CompletableFuture.runAsync(waits, loop))
            .failsWithin(PATIENCE)
            .withThrowableThat()
            .withMessageContaining("event loop");
      }
    }
  }

  @Test
  void aCloseOnTheClientsLoopLetsOpenWritesEnd() {
    Key key = Key.of("closed-on-its-loop");
    try (LinkedCache app =
        LinkedCache.builder("closing", "127.0.0.1:" + ports.port(11)).join(seed())) {
      give(key, "cache-1");
      app.get(key);
      Thread test = Thread.currentThread();
      CompletableFuture<CompletableFuture<?>> open = new CompletableFuture<>();
      while (!open.isDone()) { // A callback runs here if its future has ended already.
        app.putAsync(key, Bytes.EMPTY)
            .thenRun(() -> {
              if (!test.equals(Thread.currentThread())) {
                open.complete(app.putAsync(key, Bytes.utf8("last")));
                app.close();
              }
            })
            .join();
      }

      assertThat(open.join()).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void twoThatAreClosedOnEachOthersLoopsDoNotWaitOutTheirCalls() {
    Key key = Key.of("closed-in-a-ring");
    try (Loops loops = new Loops("ring", 2);
        LinkedCache first = joinOn(loops.list().get(0), 13);
        LinkedCache second = joinOn(loops.list().get(1), 14)) {
      give(key, "cache-1");
      Phaser together = new Phaser(2);
      BiFunction<LinkedCache, LinkedCache, Runnable> writeAndClose =
          (own, other) ->
              () -> {
                var _ = own.putAsync(key, Bytes.EMPTY);
                together.arriveAndAwaitAdvance();
                other.close();
              };

      CompletableFuture<Void> both =
          CompletableFuture.allOf(
              CompletableFuture.runAsync(writeAndClose.apply(first, second), loops.list().get(0)),
              CompletableFuture.runAsync(writeAndClose.apply(second, first), loops.list().get(1)));

      assertThat(both).succeedsWithin(PATIENCE.multipliedBy(2));
    }
  }

  private static LinkedCache joinOn(Loop loop, int port) {
    LinkedCache app =
        LinkedCache.builder("ring-" + port, "127.0.0.1:" + ports.port(port))
            .client(client -> client.loop(loop).writeTimeout(PATIENCE.multipliedBy(3)))
            .join(seed());
    give(Key.of("closed-in-a-ring"), "ring-" + port);
    return app;
  }

  @Test
  void aSnapshotRunsAgainThoughItsFunctionTurnsAFailedStepIntoAnError() {
    try (LinkedCache app =
        LinkedCache.builder("asserting", "127.0.0.1:" + ports.port(12)).join(seed())) {
      List<Key> keys =
          app.snapshot(view -> {
            try {
              return view.list(Prefix.of("{nothing}")).keys();
            } catch (ReadException unexpected) {
              throw new AssertionError(unexpected);
            }
          });

      assertThat(keys).isEmpty();
    }
  }

  @Test
  void joiningNothingFailsWithTheAddress() {
    String nobody = "127.0.0.1:" + ports.port(1);
    assertThatThrownBy(() -> LinkedCache.builder("lost", "127.0.0.1:" + ports.port(2)).join(nobody))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(nobody);
  }

  @Test
  void theExampleServiceRoutesToTheOwnerAndSeesARevocationAtOnce() throws Exception {
    int owner = ports.port(4);
    int other = ports.port(6);
    List<Process> services = new ArrayList<>();
    try (HttpClient http =
        HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      for (int port : List.of(owner, other)) {
        services.add(startExample(EXAMPLE, port, seed()));
      }
      for (Process service : services) {
        assertThat(service.inputReader().readLine()).startsWith("Serving");
      }
      give(Key.of("{alice}"), "permissions-" + owner);
      assertThat(Waiting.until(PATIENCE, () -> call(http, "GET", other).uri().getPort() == owner))
          .isTrue();

      assertThat(call(http, "GET", other).body()).isEqualTo("denied\n");
      String none = call(http, "GET", other).headers().firstValue("ETag").orElseThrow();
      assertThat(none).as("the version of one absence is negative").matches("\"[89a-f].*");
      assertThat(call(http, "PUT", other).statusCode()).isEqualTo(200);
      assertThat(call(http, "GET", other).body()).isEqualTo("allowed\n");
      assertThat(call(http, "DELETE", other).statusCode()).isEqualTo(200);
      assertThat(call(http, "GET", owner).body()).isEqualTo("denied\n");

      int front = ports.port(8);
      String both = "127.0.0.1:" + owner + ",127.0.0.1:" + other;
      services.add(startExample(EXAMPLE.replace("PermissionService", "FrontEnd"), front, both));
      assertThat(services.getLast().inputReader().readLine()).startsWith("Serving");
      assertThat(call(http, "PUT", front).statusCode())
          .as("a grant from before the revocation")
          .isEqualTo(412);
      String seen = call(http, "GET", front).headers().firstValue("ETag").orElseThrow();
      assertThat(call(http, "PUT", front, Map.of("If-Match", seen)).statusCode()).isEqualTo(200);
      for (int i = 0; i < 10; i++) {
        assertThat(call(http, "GET", front).headers().firstValue("Served-By"))
            .contains("127.0.0.1:" + owner);
      }
      for (int port : List.of(owner, front)) {
        assertThat(call(http, "GET", port).headers().firstValue("Cache-Control"))
            .as("an HTTP cache must not keep an answer")
            .contains("no-store");
      }
      services.getFirst().destroyForcibly().onExit().join();
      assertThat(call(http, "GET", front).body()).as("its owner is dead").isEqualTo("allowed\n");

      give(Key.of("{alice}"), "permissions-" + other);
      assertThat(Waiting.until(PATIENCE, () -> answerOf(http, other).isPresent())).isTrue();
      services.get(1).toHandle().destroy();
      assertThat(Stream.generate(() -> answerOf(http, other)).takeWhile(Optional::isPresent))
          .as("the answers after SIGTERM")
          .allMatch(Optional.of("allowed\n")::equals);
    } finally {
      services.forEach(Process::destroy);
      services.forEach(service -> service.onExit().join());
    }
  }

  private static Process startExample(String source, int port, String peers) throws IOException {
    return JavaCommand.of("tool", List.of(source, "" + port, peers))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static String seed() {
    return cluster.addresses(Role.CACHE).getFirst().toString();
  }

  /** A server that has only just started may not have joined yet. */
  private static void give(Key key, String server) {
    assertThat(
            Waiting.until(
                PATIENCE,
                () ->
                    cluster
                        .admin()
                        .move(key.position(), server)
                        .handle((_, failure) -> failure == null)
                        .join()))
        .isTrue();
  }

  private static List<String> texts(Values values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            i -> values.found(i) ? new String(values.value(i).toArray(JAVA_BYTE), UTF_8) : "absent")
        .toList();
  }

  private static Optional<String> answerOf(HttpClient http, int port) {
    try {
      return Optional.of(call(http, "GET", port).body());
    } catch (CompletionException unreachable) {
      return Optional.empty();
    }
  }

  private static HttpResponse<String> call(HttpClient http, String method, int port) {
    return call(http, method, port, Map.of());
  }

  private static HttpResponse<String> call(
      HttpClient http, String method, int port, Map<String, String> headers) {
    URI uri = URI.create("http://127.0.0.1:" + port + "/alice/report");
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody());
    headers.forEach(request::header);
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }
}
