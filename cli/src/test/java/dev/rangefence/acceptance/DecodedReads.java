package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Decoder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads two counters through one decoder, in each way, while another client raises them in turn.
 */
final class DecodedReads {
  private static final int ROUNDS = 100;
  private static final int READERS = 3;

  private DecodedReads() {}

  static void check(RangefenceClient reader, RangefenceClient writer, Key ahead, Key behind)
      throws Exception {
    AtomicInteger parses = new AtomicInteger();
    Decoder<Integer> numbers =
        Decoder.of(
            reader,
            value -> {
              parses.incrementAndGet();
              return Integer.valueOf(value.toUtf8());
            },
            1 << 20);
    AtomicInteger acknowledged = new AtomicInteger(-1);
    raise(writer, ahead, behind, acknowledged);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> writes =
          threads.submit(() -> {
            while (acknowledged.get() < ROUNDS) {
              raise(writer, ahead, behind, acknowledged);
            }
            return null;
          });
      List<Future<?>> all = new ArrayList<>(List.of(writes));
      for (int i = 0; i < READERS; i++) {
        all.add(
            threads.submit(() -> {
              while (!writes.isDone()) {
                readEachWay(reader, numbers, ahead, behind, acknowledged.get());
              }
            }));
      }
      for (Future<?> each : all) {
        each.get();
      }
    }

    readEachWay(reader, numbers, ahead, behind, ROUNDS);
    parses.set(0);
    readEachWay(reader, numbers, ahead, behind, ROUNDS);
    assertThat(parses).hasValue(0);
    writer.delete(ahead);
    assertThat(numbers.get(ahead)).isEmpty();
  }

  private static void raise(
      RangefenceClient writer, Key ahead, Key behind, AtomicInteger acknowledged) throws Exception {
    Bytes next = Bytes.utf8(Integer.toString(acknowledged.get() + 1));
    writer.put(ahead, next);
    writer.put(behind, next);
    acknowledged.incrementAndGet();
  }

  private static void readEachWay(
      RangefenceClient reader, Decoder<Integer> numbers, Key ahead, Key behind, int least) {
    List<Key> both = List.of(ahead, behind);
    assertThat(numbers.get(behind).orElseThrow()).isGreaterThanOrEqualTo(least);
    List<List<Optional<Integer>>> instants =
        List.of(
            numbers.getAll(both),
            reader.snapshot(view -> numbers.getAll(view, both)),
            reader.snapshot(view -> List.of(numbers.get(view, ahead), numbers.get(view, behind))));
    for (List<Optional<Integer>> instant : instants) {
      int lower = instant.get(1).orElseThrow();
      assertThat(lower).isGreaterThanOrEqualTo(least);
      assertThat(instant.get(0).orElseThrow()).isBetween(lower, lower + 1);
    }
  }
}
