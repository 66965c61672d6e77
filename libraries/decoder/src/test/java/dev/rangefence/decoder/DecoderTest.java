package dev.rangefence.decoder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The blocking forms need a real cluster, and are in the acceptance tests. */
final class DecoderTest {
  private static final Key KEY = Key.of("table");
  private static final int MEMORY_BYTES = 100_000;

  private final SimProcess app = new SimWorld(1).process("app", Role.CLIENT);
  private final RangefenceClient client =
      RangefenceClient.builder(List.of(SimWorld.addressOf("a")))
          .loop(app.loop())
          .network(app)
          .build();
  private final List<String> parsed = new ArrayList<>();
  private final Decoder<String> decoder = Decoder.of(client, this::parse, MEMORY_BYTES);

  @Test
  void eachVersionIsParsedOnceAndNoOtherVersionIsReturned() {
    String first = decoder.decode(KEY, answer("one", 1)).orElseThrow();
    assertThat(decoder.decode(KEY, answer("one", 1))).containsSame(first);
    assertThat(decoder.decode(KEY, answer("two", 2))).contains("two");
    assertThat(decoder.decode(KEY, Versioned.ABSENT)).isEmpty();
    assertThat(decoder.decode(KEY, answer("", 4))).contains("");

    assertThat(parsed).containsExactly("one", "two", "");
  }

  @Test
  void aSlowReaderGetsItsOwnVersionAndLeavesNothingStaleBehind() {
    assertThat(decoder.decode(KEY, answer("new", 2))).contains("new");
    assertThat(decoder.decode(KEY, answer("old", 1))).contains("old");
    assertThat(decoder.decode(KEY, answer("new", 2))).contains("new");
  }

  @Test
  void theKeysOfOneBatchShareAVersionButNoObject() {
    assertThat(decoder.decode(Key.of("{t}a"), answer("a", 1))).contains("a");
    assertThat(decoder.decode(Key.of("{t}b"), answer("b", 1))).contains("b");
  }

  @Test
  void aParsersFailureReachesEachCallerAndHidesTheOlderObject() {
    Decoder<Integer> numbers = Decoder.of(client, value -> Integer.valueOf(value.toUtf8()), 1000);
    numbers.decode(KEY, answer("1", 1));
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> numbers.decode(KEY, answer("x", 2)))
          .isInstanceOf(NumberFormatException.class);
    }
    assertThat(numbers.decode(KEY, answer("3", 3))).contains(3);
    assertThatThrownBy(() -> Decoder.of(client, value -> null, 1000).decode(KEY, answer("", 1)))
        .hasMessage("the parser returned null");
  }

  @Test
  void aScanStaysWithinTheBoundAndSparesTheKeyThatIsReadMost() {
    String cold = "c".repeat(500);
    for (int i = 0; i < 5000; i++) {
      decoder.decode(KEY, answer("hot", 1));
      assertThat(decoder.decode(Key.of("cold-" + i), answer(cold, 1))).contains(cold);
      assertThat(decoder.keptBytes()).isLessThanOrEqualTo(MEMORY_BYTES);
    }

    assertThat(decoder.keptBytes()).isGreaterThan(MEMORY_BYTES / 2);
    assertThat(parsed).containsOnlyOnce("hot");
  }

  @Test
  void anObjectLargerThanTheBoundIsReturnedAndNotKept() {
    Decoder<String> huge = Decoder.of(client, this::parse, MEMORY_BYTES, text -> Long.MAX_VALUE);

    assertThat(huge.decode(KEY, answer("v", 1))).contains("v");
    assertThat(huge.keptBytes()).isZero();
  }

  @Test
  void aCallerThatFindsAVersionBeingParsedWaitsForIt() throws Exception {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    Decoder<String> held =
        Decoder.of(
            client,
            value -> {
              begun.complete(null);
              mayEnd.join();
              return parse(value);
            },
            MEMORY_BYTES);
    FutureTask<Optional<String>> first = new FutureTask<>(() -> held.decode(KEY, answer("v", 1)));
    FutureTask<Optional<String>> second = new FutureTask<>(() -> held.decode(KEY, answer("v", 1)));
    new Thread(first).start();
    begun.join();
    Thread late = new Thread(second);
    late.start();
    while (late.getState() == Thread.State.RUNNABLE) {
      Thread.onSpinWait();
    }
    mayEnd.complete(null);

    assertThat(second.get()).containsSame(first.get().orElseThrow());
    assertThat(parsed).hasSize(1);
  }

  private String parse(Bytes value) {
    parsed.add(value.toUtf8());
    return value.toUtf8();
  }

  private static Versioned answer(String value, long version) {
    return new Versioned(Bytes.utf8(value), new Version(version));
  }
}
