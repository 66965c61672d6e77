package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.operations.OpenOperations;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ReadOnlyBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One caller's slip harms no other. */
class CarelessCallersTest {
  private static final Key X = Key.of("x");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client =
      cluster.client(builder -> builder.readTimeout(ofMillis(50)).writeTimeout(ofMillis(50)));

  private static ProvisionalReader reader(Consumer<ByteBuffer> use) {
    return new ProvisionalReader() {
      @Override
      public void found(int index, Version version, ByteBuffer value) {
        use.accept(value);
      }

      @Override
      public void missing(int index) {}

      @Override
      public void withdrawn(int index) {}
    };
  }

  @Test
  void aPutOfNullDeletesNothing() {
    Version version = cluster.set(X, "denied");
    List<ThrowingCallable> slips =
        List.of(
            () -> client.put(X, null),
            () -> client.put(X, null, Condition.ifPresent()),
            () -> world.await(client.putAsync(X, null)),
            () -> world.await(client.putAsync(X, null, Condition.ifPresent())));

    slips.forEach(slip -> assertThatThrownBy(slip).hasMessage("the value is null"));
    assertThat(world.await(client.getAsync(X)).version()).isEqualTo(version);
  }

  @Test
  void aWriteIsGivenUpIfTheStackOverflowsInTheWaitForIt() {
    CompletableFuture<WriteOutcome> write =
        new CompletableFuture<>() {
          @Override
          public WriteOutcome get(long timeout, TimeUnit unit) {
            throw new StackOverflowError();
          }
        };

    assertThatThrownBy(() -> Blocking.outcome(write, ofMillis(50)))
        .isInstanceOf(StackOverflowError.class);
    assertThat(write).isCancelled();
  }

  @Test
  void aConditionWithNoVersionNeverReachesTheLoop() {
    assertThatThrownBy(() -> Condition.ifVersion(null)).hasMessage("the version is null");
    Version rebuilt = new Version(Version.decode(-117_440_513).value());
    assertThatThrownBy(() -> Condition.ifVersion(rebuilt)).hasMessageContaining("ifAbsent()");
  }

  @Test
  void aStackThatOverflowsInTheHandOverBreaksNoLaterCall() {
    AtomicBoolean overflows = new AtomicBoolean();
    RangefenceClient shared = cluster.clientOn(loop -> overflowing(loop, overflows));
    world.runFor(Duration.ofMinutes(1));
    overflows.set(true);
    assertThatThrownBy(() -> shared.putAsync(X, Bytes.EMPTY).isDone())
        .isInstanceOf(StackOverflowError.class);
    overflows.set(false);

    CompletableFuture<Versioned> later = shared.getAsync(X);
    world.runFor(ofMillis(10));

    assertThat(later).isCompletedWithValue(Versioned.ABSENT);
  }

  private static Loop overflowing(Loop loop, AtomicBoolean overflows) {
    InvocationHandler calls =
        (proxy, method, arguments) -> {
          if (overflows.get() && "execute".equals(method.getName())) {
            throw new StackOverflowError();
          }
          return method.invoke(loop, arguments);
        };
    return (Loop)
        Proxy.newProxyInstance(
            Thread.currentThread().getContextClassLoader(), new Class<?>[] {Loop.class}, calls);
  }

  /** The first read gets its value in a frame, the second a confirmed copy, the third a leased. */
  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void aReaderCannotChangeWhatItIsLent(int length) {
    cluster.set(X, "s".repeat(length));
    for (int i = 0; i < 3; i++) {
      CompletableFuture<Integer> read =
          client.readInPlace(List.of(X), reader(value -> value.put((byte) 0)));

      assertThatThrownBy(() -> world.await(read))
          .hasRootCauseInstanceOf(ReadOnlyBufferException.class);
    }
    assertThat(client.stats().copies()).isOne();
    assertThat(world.await(client.getAsync(X))).isEqualTo(cluster.get(X));
  }

  /** The answer comes just after the timeout, and the watchdog looks while the reader has it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadDoesNotEndWhileItsReaderRuns(boolean provisional) {
    cluster.set(X, "value");
    List<CompletableFuture<Integer>> read = new ArrayList<>();
    List<Boolean> hadEnded = new ArrayList<>();
    ValueReader slow =
        reader(value -> {
          ((RoutingClient) client).operations.endOverdueFromOutside();
          hadEnded.add(read.get(0).isDone());
        });
    ValueReader plain =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            slow.found(index, version, value);
          }

          @Override
          public void missing(int index) {}
        };

    read.add(client.readInPlace(List.of(X), provisional ? slow : plain, Duration.ofNanos(1000)));
    world.runFor(ofMillis(100));

    assertThat(hadEnded).containsExactly(false);
    assertThat(read.get(0)).isCompletedWithValue(1);
  }

  @Test
  void aCallThatClosingRefusesLeavesTheWatchdogNothingToWatch() {
    CompletableFuture<?> read = client.getAsync(X);
    OpenOperations operations = ((RoutingClient) client).operations;

    operations.close();

    assertThat(read).isCompletedExceptionally();
    assertThat(operations.anyOpen()).isFalse();
  }

  @Test
  void aBufferThatAReaderKeepsIsEmptyAfterwards() {
    cluster.set(X, "secret");
    List<ByteBuffer> kept = new ArrayList<>();

    world.await(client.readInPlace(List.of(X), reader(kept::add)));

    assertThatThrownBy(() -> kept.get(0).get(0)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  /** A small copy's cell goes to the next value of its size. */
  @Test
  void aSliceThatAReaderKeepsNeverShowsOtherBytes() {
    cluster.set(X, "secret");
    List<ByteBuffer> kept = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      world.await(
          cluster.app.call(
              () -> client.readInPlace(List.of(X), reader(value -> kept.add(value.slice())))));
    }
    assertThat(client.stats().local()).isPositive();
    cluster.set(X, "others");
    cluster.recall(X);
    world.runFor(ofMillis(10));
    cluster.app.run(() -> client.readInPlace(List.of(X), reader(value -> {})));
    world.runFor(ofMillis(10));

    assertThat(kept).containsOnly(Bytes.utf8("secret").asBuffer());
  }

  @Test
  void aLentValueRefusesUseAfterItsCall() {
    cluster.set(X, "secret");
    List<LentValue> kept = new ArrayList<>();
    ValueReader keeper =
        new ValueReader() {
          @Override
          public void foundInPlace(int index, Version version, LentValue value) {
            assertThat(value.copy().toUtf8()).isEqualTo("secret");
            kept.add(value);
          }

          @Override
          public void found(int index, Version version, ByteBuffer value) {}

          @Override
          public void missing(int index) {}
        };
    world.await(client.readInPlace(List.of(X), keeper));

    assertThatThrownBy(kept.get(0)::copy).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aCheckedExceptionFromAReaderFailsItsReadAlone() {
    cluster.set(X, "garbled");
    IOException unparsable = new IOException("cannot parse");

    CompletableFuture<Integer> read =
        client.readInPlace(List.of(X), reader(value -> throwUndeclared(unparsable)));

    assertThatThrownBy(() -> world.await(read)).hasCause(unparsable);
    assertThat(world.await(client.getAsync(X))).isEqualTo(cluster.get(X));
  }

  /** As Kotlin and Lombok do. */
  @SuppressWarnings("unchecked")
  private static <E extends Throwable> void throwUndeclared(Throwable thrown) throws E {
    throw (E) thrown;
  }

  @Test
  void aCallbackThatWaitsForAnotherCallGetsAnError() {
    RangefenceClient observed = client.observedBy((kind, outcome, reason, nanos) -> {});
    List<Supplier<CompletableFuture<?>>> calls =
        List.of(
            () -> client.getAsync(Key.of("a")),
            () -> client.putAsync(X, Bytes.EMPTY),
            () -> client.listAsync(Prefix.of("{t}")),
            () -> client.snapshotAsync(view -> view.getAllAsync(List.of(Key.of("b")))),
            () -> observed.getAsync(Key.of("c")));

    for (Supplier<CompletableFuture<?>> call : calls) {
      assertThatThrownBy(() -> cluster.app.run(() -> call.get().join()))
          .hasMessageContaining("event loop");
    }
  }

  @Test
  void aSnapshotEndsThoughOneOfItsStagesNeverDoes() {
    CompletableFuture<?> snapshot =
        client.snapshotAsync(view -> view.getAsync(X).thenCompose(x -> new CompletableFuture<>()));

    world.runFor(ofMillis(600));

    assertThat(snapshot).isCompletedExceptionally();
  }

  /** The simulated loop does not run while this thread waits. */
  @Test
  void blockingCallsEndByTheirTimeoutsThoughTheLoopStandsStill() {
    List<ThrowingCallable> reads =
        List.of(
            () -> client.get(X),
            () -> client.list(Prefix.of("{t}")),
            () -> client.snapshot(view -> view.get(X)));
    for (ThrowingCallable read : reads) {
      assertThatThrownBy(read)
          .isInstanceOfSatisfying(
              ReadException.class, late -> assertThat(late.reason()).isEqualTo(Reason.TIMEOUT));
    }
    assertThatThrownBy(() -> client.put(X, Bytes.EMPTY))
        .isInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.commit(new Batch().delete(X)))
        .isInstanceOf(UnknownOutcomeException.class);

    world.runFor(ofMillis(10));
    assertThat(cluster.heard(Request.Write.class)).as("a write that was given up").isEmpty();
  }
}
