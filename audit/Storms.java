import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Load that is too heavy to last for a whole run. */
final class Storms {
  private static final int KEYS = 48;
  private static final int SURGE_WRITES = 40_000;
  private static final int SWEEP_WRITES = 5000;

  private final AtomicLong counted = new AtomicLong();
  private final RangefenceClient client;
  private final Caller caller;

  Storms(Caller caller, String seeds) {
    this.client = Access.SHOP.builder(seeds).copies(Copies.NONE).build();
    this.caller = caller.as(caller.name(), new Library(client));
  }

  /** Each key is written without a pause, so that most reads need several rounds. */
  void start(Load load, int writersPerKey) {
    for (String key : Load.keys("storm", 0, KEYS)) {
      load.repeat(writersPerKey, 1, () -> caller.put(key));
    }
    load.repeat(64, 4, () -> caller.read(Load.keys("storm", Load.random(KEYS - 5), 6)));
    load.repeat(1, 1000, this::countFurtherRounds);
  }

  /**
   * Batches of two keys queue among writes of the first alone, so owners reorder and merge them.
   */
  void overlap(Load load) {
    List<String> pair = List.of("{pair}first", "{pair}second");
    load.repeat(3, 4, () -> caller.put(pair.getFirst()));
    load.repeat(
        3,
        4,
        () -> {
          String value = caller.fresh() + "pair";
          var writes = Map.of(pair.getFirst(), value, pair.getLast(), value);
          caller.commit(new Door.Changes(null, null, null, writes), pair, value);
        });
    load.repeat(2, 4, () -> caller.read(pair));
  }

  private void countFurtherRounds() {
    long total = client.stats().secondRounds();
    Caller.count("contended reads with further rounds", total - counted.getAndSet(total));
  }

  /** Sends more writes at once than can commit in time. */
  static void surge(Caller caller, String seeds) {
    writeAtOnce(caller, seeds, SURGE_WRITES, Duration.ofMillis(300));
  }

  /** Writes enough keys to meet nearly every range, where the probes meet 32. */
  static void sweep(Caller caller, String seeds) {
    writeAtOnce(caller, seeds, SWEEP_WRITES, Duration.ofSeconds(30));
  }

  private static void writeAtOnce(Caller caller, String seeds, int count, Duration timeout) {
    try (var client = Access.SHOP.builder(seeds).writeTimeout(timeout).build()) {
      client.ready().join();
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (String key : Load.keys(caller.name(), 0, count)) {
        String name = caller.fresh();
        long start = System.nanoTime();
        writes.add(
            client
                .write(Key.of(key), Bytes.utf8(Door.valueOf(name)), Condition.always())
                .thenApply(Library::outcome)
                .thenAccept(outcome -> {
                  caller.note("write", key, name, "any", start, System.nanoTime(), outcome);
                  Caller.count(
                      "writes refused in a " + caller.name(),
                      outcome.word().equals("refused") ? 1 : 0);
                }));
      }
      writes.forEach(CompletableFuture::join);
    }
  }
}
