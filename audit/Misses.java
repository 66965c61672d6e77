import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** More reads than storage can answer, of more data than the cache servers hold. */
final class Misses {
  private static final int KEYS = 12_000;
  private static final int READS_A_STEP = 60;
  private static final long TIMEOUT_NANOS = 5_000_000_000L;

  private final AtomicLong answers = new AtomicLong();
  private final RangefenceClient client;
  private final Caller caller;

  Misses(Caller caller, String seeds) {
    this.client = Access.SHOP.builder(seeds).copies(Copies.NONE).build();
    this.caller = caller;
  }

  void fill() throws InterruptedException {
    List<Thread> writers =
        IntStream.range(0, 48)
            .mapToObj(first ->
                Thread.ofPlatform()
                    .start(() -> {
                      for (int i = first; i < KEYS; i += 48) {
                        write(i);
                      }
                    }))
            .toList();
    for (Thread writer : writers) {
      writer.join();
    }
  }

  /** Offers about 12,000 reads of four keys a second, whether or not they are answered. */
  void start(Load load) {
    load.repeat(1, 5, () -> IntStream.range(0, READS_A_STEP).forEach(_ -> read()));
    load.repeat(8, 20, () -> write(Load.random(KEYS)));
  }

  private void write(int number) {
    caller.put("cold:" + number, caller.fresh() + Door.MEDIUM);
  }

  private void read() {
    List<String> keys = Load.keys("cold", Load.random(KEYS - 3), 4);
    long startNanos = System.nanoTime();
    client
        .getAllAsync(keys.stream().map(Key::of).toList())
        .whenComplete((found, failure) -> {
          long endNanos = System.nanoTime();
          boolean late = endNanos - startNanos > TIMEOUT_NANOS + 1_000_000_000;
          Caller.count("flooding reads that outlasted their timeout", late ? 1 : 0);
          if (failure == null) {
            note(keys, found, startNanos, endNanos);
          } else {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            Object reason = cause instanceof ReadException failed ? failed.reason() : cause;
            Caller.count("flooding reads that ended with " + reason, 1);
          }
        });
  }

  /** Comparing every byte of every answer would make the client's loop the bottleneck. */
  private void note(List<String> keys, List<Versioned> found, long startNanos, long endNanos) {
    Caller.count("flooding reads that were answered", 1);
    if (answers.incrementAndGet() % 4 == 0) {
      for (int i = 0; i < keys.size(); i++) {
        caller.noteAnswer(keys.get(i), Library.seen(found.get(i)), startNanos, endNanos);
      }
    }
  }
}
