package dev.rangefence.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What takes a new JVM to show: its first use of a class, and a heap that is really full. */
class OwnProcessTest {
  private static String outputOf(Class<?> main, String option) throws IOException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                option,
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
            .redirectErrorStream(true)
            .start();
    return new String(child.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void buildingAClientRunsTheInitializersOfPathsThatItHasNotTaken() throws IOException {
    assertThat(
            outputOf(OnlyBuilds.class, "-Xlog:class+init")
                .lines()
                .filter(line -> line.contains("Initializing 'dev/"))
                .toList()
                .toString())
        .contains("protocol/Transaction'", "protocol/AnswerBatch'", "writes/PendingWrite$1'");
  }

  @Test
  void noMessageIsLeftToBeLinkedAtItsFirstUse() throws IOException {
    for (Class<?> type : List.of(Failure.class, Key.class)) {
      try (InputStream in = type.getResourceAsStream(type.getSimpleName() + ".class")) {
        assertThat(new String(in.readAllBytes(), UTF_8).contains("StringConcatFactory"))
            .as(type.getName())
            .isFalse();
      }
    }
  }

  @Test
  void aStageThatAFullHeapHasKeptFromEndingFailsLater() throws IOException {
    assertThat(outputOf(LosesAStage.class, "-Xmx24m"))
        .contains("lost, and then UnknownOutcomeException");
  }

  @Test
  @ExpectedToFail(
      value = "a library's class whose initializer meets a full heap is broken for good",
      withExceptions = AssertionError.class)
  void noLibrarysInitializerIsLeftForTheFirstCall() throws IOException {
    assertThat(
            outputOf(CallsOnce.class, "-Xlog:class+init")
                .lines()
                .dropWhile(line -> !line.contains("built"))
                .filter(line -> line.contains("Initializing '") && !line.contains("(no method)")))
        .isEmpty();
  }

  static final class CallsOnce {
    private CallsOnce() {}

    public static void main(String[] arguments) throws IOException {
      try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
          RangefenceClient client =
              RangefenceClient.builder("127.0.0.1:" + silent.getLocalPort()).build()) {
        System.out.println("built");
        client.write(Key.of("x"), Bytes.EMPTY, Condition.always(), ofMillis(1)).join();
        Runtime.getRuntime().halt(0);
      }
    }
  }

  static final class OnlyBuilds {
    private OnlyBuilds() {}

    public static void main(String[] arguments) throws IOException {
      try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"))) {
        RangefenceClient.builder("127.0.0.1:" + silent.getLocalPort()).build().close();
      }
    }
  }

  static final class LosesAStage {
    private static Object[] hoard;

    private LosesAStage() {}

    /** Ends only by an error, with no room left for anything. */
    private static Object fillTheHeap() {
      for (int length = 1 << 16; ; ) {
        try {
          Object[] more = new Object[length];
          more[0] = hoard;
          hoard = more;
        } catch (OutOfMemoryError full) {
          if (length == 1) {
            throw full;
          }
          length /= 16;
        }
      }
    }

    public static void main(String[] arguments) {
      FakeCluster cluster = new FakeCluster();
      RangefenceClient client = cluster.client(builder -> builder);
      cluster.world.await(client.putAsync(Key.of("x"), Bytes.EMPTY));
      CompletableFuture<?> stage =
          client.putAsync(Key.of("x"), Bytes.EMPTY).thenApply(version -> fillTheHeap());
      try {
        cluster.world.runFor(ofMillis(10));
      } catch (Throwable full) {
        hoard = null;
      }
      System.out.print(stage.isDone() ? "ended" : "lost");
      cluster.world.runFor(ofSeconds(1));
      stage.whenComplete((none, failure) ->
          System.out.println(", and then " + failure.getCause().getClass().getSimpleName()));
    }
  }
}
