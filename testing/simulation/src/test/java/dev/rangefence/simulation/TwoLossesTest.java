package dev.rangefence.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.load.Contents;
import dev.rangefence.load.Loader;
import dev.rangefence.load.ReadBack;
import dev.rangefence.load.Versions;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.testkit.SimWorld;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A database loses a piece's key, another run writes it again, and it is lost once more (I9). Only
 * a controller of 0.4.1 accepts a loss during a load, so these stories run with one that does.
 */
public final class TwoLossesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes VALUE = Bytes.utf8("locked");

  private final SimWorld world = new SimWorld(1);

  /** The answers that the run under test has yet to be given. */
  private final Queue<CompletableFuture<Void>> held = new ArrayDeque<>();

  private final Versions first = new Versions();
  private boolean holding = true;
  private DatabaseCluster cluster;
  private RangefenceClient client;
  private Loader loader;

  @BeforeEach
  void writeTheKey(@TempDir Path disk) {
    Simulate.silenceLogs();
    cluster = new DatabaseCluster(world, disk, true);
    client = cluster.newClient(Loading.CLIENT_NAME, Copies.NONE);
    loader = new Loader(cluster.admin, client, "a file", 1);
    world.runFor(ofSeconds(10));
    world.await(loader.begin());
    world.await(loader.begin(0, ""));
    first.add(world.await(client.putAsync(KEY, VALUE)));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noLossIsAcceptedDuringALoad() {
    assertThatThrownBy(this::loseTheKey).hasMessageContaining("the cluster is closed");
  }

  @Test
  void aSealDoesNotOutliveTheKeysThatWereReadBack(@TempDir Path disk) {
    assertThat(acceptingLosses(true).failureOf(TwoLossesTest.class, disk, "seal")).isNull();
  }

  private static Mutant acceptingLosses(boolean comparesVersions) {
    return Mutant.everywhere(
        "controller.leader.AdminRequests",
        name -> name.endsWith(".AdminRequests") || name.endsWith(".load.Loader"),
        (code, element) -> {
          String callee =
              element instanceof InvokeInstruction call ? call.name().stringValue() : "";
          if (callee.equals("isBeingLoaded")) {
            code.pop().iconst_0();
          } else if (callee.equals("matches") && !comparesVersions) {
            code.pop2().iconst_1();
          } else {
            code.with(element);
          }
        });
  }

  private void sealBetweenTwoLosses() {
    loseTheKey();
    var sealed =
        loader.seal(
            0, "", first, () -> hold(completedFuture(null)).thenCompose(_ -> hold(readBack())));
    beforeTheNextAnswer(() -> world.await(client.putAsync(KEY, VALUE)));
    beforeTheNextAnswer(this::loseTheKey);
    holding = false;

    world.runUntil(sealed::isDone, ofSeconds(10));
    assertThat(world.await(loader.openIfWhole())).as("unsealed pieces").containsExactly(0);
    assertThatThrownBy(sealed::join).hasCauseInstanceOf(Loader.Stopped.class);
  }

  @Test
  void withVersionsUncomparedASealOutlivesTheKeysThatWereReadBack(@TempDir Path disk) {
    assertThat(acceptingLosses(false).failureOf(TwoLossesTest.class, disk, "seal"))
        .contains("unsealed pieces");
  }

  /** Runs the story of the seal or of the opening, for other class loaders. */
  public static @Nullable String failureOf(Path disk, String which) {
    TwoLossesTest story = new TwoLossesTest();
    story.writeTheKey(disk);
    try {
      if (which.equals("seal")) {
        story.sealBetweenTwoLosses();
      } else {
        story.openBetweenTwoLosses();
      }
      return null;
    } catch (AssertionError failure) {
      return failure.toString();
    } finally {
      story.stop();
    }
  }

  @Test
  void theOpeningDoesNotOutliveTheSealsThatWereSeen(@TempDir Path disk) {
    assertThat(acceptingLosses(true).failureOf(TwoLossesTest.class, disk, "opening")).isNull();
  }

  private void openBetweenTwoLosses() {
    world.await(loader.seal(0, "", first, this::readBack));
    var left = new Loader(cluster.admin, withHeldReads(), "a file", 1).openIfWhole();
    CompletableFuture<Void> firstLook = afterTheNextRead();
    loseTheKey();
    firstLook.complete(null);
    beforeTheNextAnswer(() -> {
      world.await(client.putAsync(KEY, VALUE));
      world.await(loader.seal(0, "", first, this::readBack));
    });
    beforeTheNextAnswer(() -> {
      loseTheKey();
      holding = false;
    });

    assertThat(world.await(left)).containsExactly(0);
    assertThat(world.await(cluster.admin.isClosed())).isTrue();
  }

  @Test
  void aMoveDuringTheReadBackCostsNothing() {
    long position = Loader.receiptOf(0).position();
    String owner = world.await(cluster.admin.locate(position)).owner();
    String other = cluster.caches.get(cluster.caches.getFirst().equals(owner) ? 1 : 0);
    var sealed = loader.seal(0, "", first, () -> hold(readBack()));
    beforeTheNextAnswer(() -> world.await(cluster.admin.move(position, other)));

    world.runFor(ofSeconds(10));
    assertThat(held).as("further read-backs").isEmpty();
    world.await(sealed);
    assertThat(world.await(loader.openIfWhole())).isEmpty();
  }

  private void loseTheKey() {
    while (cluster.database.copy().versions().stream().anyMatch(it -> KEY.equals(it.getKey()))) {
      cluster.database.rollBack(1);
    }
    world.runFor(ofSeconds(10));
    world.await(cluster.admin.acceptLoss(world.await(cluster.admin.loss()).orElseThrow()));
    world.runFor(ofSeconds(10));
  }

  private CompletableFuture<Versions> readBack() {
    Contents written = new Contents();
    written.add(KEY, VALUE);
    return ReadBack.requireExactly(client, List.of(Interval.ALL), written, Runnable::run);
  }

  /** Each of its reads is held before it is sent, and again once it is answered. */
  private RangefenceClient withHeldReads() {
    return (RangefenceClient)
        Proxy.newProxyInstance(
            Thread.currentThread().getContextClassLoader(),
            new Class<?>[] {RangefenceClient.class},
            (_, method, arguments) -> {
              if (arguments[0] instanceof List<?> named) {
                List<Key> keys = named.stream().map(Key.class::cast).toList();
                return hold(completedFuture(null)).thenCompose(_ -> hold(client.getAllAsync(keys)));
              }
              return method.invoke(client, arguments);
            });
  }

  private <T> CompletableFuture<T> hold(CompletableFuture<T> answer) {
    return answer.thenCompose(value -> {
      if (!holding) {
        return answer;
      }
      CompletableFuture<Void> release = new CompletableFuture<>();
      held.add(release);
      return release.thenApply(_ -> value);
    });
  }

  private CompletableFuture<Void> afterTheNextRead() {
    nextHeld().complete(null);
    return nextHeld();
  }

  private void beforeTheNextAnswer(Runnable event) {
    CompletableFuture<Void> answer = nextHeld();
    event.run();
    answer.complete(null);
  }

  private CompletableFuture<Void> nextHeld() {
    world.runUntil(() -> !held.isEmpty(), ofSeconds(10));
    return held.remove();
  }
}
