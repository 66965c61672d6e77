import dev.rangefence.client.Copies;
import dev.rangefence.client.InPlaceRead;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.core.Key;
import dev.rangefence.net.Loops;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients that share their copies, in so little memory that each place is soon used again. */
final class Sharers {
  private static final int COPY_BYTES = 1 << 20;

  private final List<Caller> callers = new ArrayList<>();

  private static final class Each extends Library.Reader implements InPlaceRead {
    private final List<String> names;
    private final CompletableFuture<Throwable> end = new CompletableFuture<>();
    private long endNanos;

    Each(List<String> names) {
      super(names.size());
      this.names = names;
    }

    @Override
    public List<Key> keys() {
      return names.stream().map(Key::of).toList();
    }

    @Override
    public void ended(Throwable failure) {
      endNanos = System.nanoTime();
      end.complete(failure);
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
      load.repeat(2, 40, () -> readEach(caller));
      load.repeat(1, 10, () -> caller.read(someKeys()));
      load.repeat(1, 200, () -> caller.read(Load.keys("large", Load.random(2), 1)));
    }
  }

  /** The reads of one call often name the same keys. */
  private static void readEach(Caller caller) {
    RangefenceClient client = ((Library) caller.door()).client();
    List<Each> reads = List.of(new Each(someKeys()), new Each(someKeys()), new Each(someKeys()));
    long startNanos = System.nanoTime();
    client.readEach(reads);
    for (Each read : reads) {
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
      Caller.count("reads through readEach", failure == null ? 1 : 0);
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
