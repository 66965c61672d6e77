import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.core.Key;
import dev.rangefence.net.Loops;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Clients that share their copies, in so little memory that each place is soon used again. */
final class Sharers {
  private static final int COPY_BYTES = 1 << 20;

  private final List<Caller> callers = new ArrayList<>();

  private static final class Begun extends Library.Reader {
    private final List<String> names;
    private final CompletableFuture<Throwable> end;
    private long endNanos;

    Begun(RangefenceClient client, List<String> names) {
      super(names.size());
      this.names = names;
      this.end =
          client
              .readInPlace(names.stream().map(Key::of).toList(), this)
              .handle((found, failure) -> {
                endNanos = System.nanoTime();
                return failure;
              });
    }
  }

  Sharers(Caller caller, String seeds) {
    Loops loops = new Loops("sharers", 2);
    Access.SHOP
        .builder(seeds)
        .copyMemoryBytes(COPY_BYTES)
        .buildOnEach(List.of(loops.next(), loops.next()))
        .forEach(client -> callers.add(caller.as("sharer" + callers.size(), new Library(client))));
    // Only a roomy client has space for spare arrays of over 1 MiB.
    callers.add(
        caller.as(
            "roomy", new Library(Access.SHOP.builder(seeds).copies(Copies.REVALIDATE).build())));
  }

  void start(Load load) {
    for (Caller caller : callers) {
      load.repeat(2, 40, () -> readTogether(caller));
      load.repeat(1, 10, () -> caller.read(someKeys()));
      load.repeat(1, 200, () -> caller.read(Load.keys("large", Load.random(2), 1)));
    }
  }

  /** Reads that are open together often name the same keys. */
  private static void readTogether(Caller caller) {
    RangefenceClient client = ((Library) caller.door()).client();
    long startNanos = System.nanoTime();
    List<Begun> reads = Stream.generate(() -> new Begun(client, someKeys())).limit(3).toList();
    for (Begun read : reads) {
      Throwable failure = read.end.join();
      if (failure != null && !(failure instanceof ReadException)) {
        throw new IllegalStateException(failure);
      }
      startNanos--; // Lines with the same times count as one read.
      for (int i = 0; i < read.names.size(); i++) {
        if (failure == null) {
          caller.noteAnswer(read.names.get(i), read.shown().get(i), startNanos, read.endNanos);
        } else {
          caller.noteNoAnswer(read.names.get(i), "failed", startNanos, read.endNanos);
        }
      }
      Caller.count("reads begun together", failure == null ? 1 : 0);
    }
  }

  private static List<String> someKeys() {
    return switch (Load.random(5)) {
      case 0 -> Load.keys("chain-client", Load.random(3), 3);
      case 1 -> Load.keys("quiet", Load.random(198), 2);
      case 2 -> Load.keys("mostly", Load.random(11), 2);
      default -> Load.keys("medium", Load.random(Load.random(2) == 0 ? 3 : 63), 2);
    };
  }
}
