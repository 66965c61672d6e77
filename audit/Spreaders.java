import dev.rangefence.client.Decoder;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.net.Loops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * One client on three loops with one set of copies. Each read begins on any of them, or on none.
 */
final class Spreaders {
  private static final Duration HURRY = Duration.ofMillis(200);

  private final Loops loops = new Loops("spreaders", 3);
  private final RangefenceClient client;
  private final Caller spread;
  private final Decoder<String> decoder;

  Spreaders(Caller caller, String seeds) {
    client = Access.SHOP.builder(seeds).loops(loops.list()).build();
    spread = caller.as("spread", new Library(client));
    decoder = Decoder.of(client, value -> Door.nameOf(value.toUtf8()), 1 << 20);
  }

  void start(Load load) {
    Caller hurried = spread.as("hurried", spread.door());
    load.repeat(3, 20, () -> readOnALoop(spread, client.readTimeout()));
    load.repeat(1, 50, () -> readOnALoop(hurried, HURRY));
    load.repeat(1, 25, this::listOnALoop);
    load.repeat(1, 25, this::decode);
    load.repeat(1, 50, () -> spread.look(Instants.someChain(), Instants.QUIET_SHELF + "item/"));
    // Its own write must recall what its other loops have leased.
    load.repeat(1, 500, () -> spread.put("own:" + Load.random(2)));
  }

  private static List<String> someKeys() {
    return switch (Load.random(4)) {
      case 0 -> Instants.someChain();
      case 1 -> Load.keys("own", 0, 2);
      case 2 -> Load.keys("medium", Load.random(3), 2);
      default -> Load.keys("mostly", Load.random(11), 2);
    };
  }

  /** The read begins when the loop makes the call, and its timeout counts from there. */
  private void readOnALoop(Caller caller, Duration timeout) {
    List<String> names = someKeys();
    List<Key> keys = names.stream().map(Key::of).toList();
    AtomicLong startNanos = new AtomicLong();
    Supplier<CompletableFuture<List<Versioned>>> call =
        () -> {
          startNanos.set(System.nanoTime());
          return client.getAllAsync(keys, timeout);
        };
    note(caller, names, startNanos, () -> onALoop(call).stream().map(Library::seen).toList());
  }

  private void decode() {
    List<String> names = someKeys();
    note(
        spread.as("decoder", spread.door()),
        names,
        new AtomicLong(System.nanoTime()),
        () ->
            decoder.getAll(names.stream().map(Key::of).toList()).stream()
                .map(name -> new Door.Seen(name.orElse(Door.NONE), Door.NONE))
                .toList());
  }

  private void listOnALoop() {
    String prefix = Instants.QUIET_SHELF + "item/";
    long startNanos = System.nanoTime();
    try {
      var page = onALoop(() -> client.listAsync(ListCursor.of(Prefix.of(prefix))));
      spread.noteListing(prefix, Library.names(page), startNanos, System.nanoTime());
    } catch (ReadException e) {
      spread.noteNoAnswer(prefix, "failed", startNanos, System.nanoTime());
    }
  }

  private <T> T onALoop(Supplier<CompletableFuture<T>> call) {
    var loop = loops.list().get(Load.random(loops.list().size()));
    try {
      return CompletableFuture.supplyAsync(call, loop::execute).thenCompose(read -> read).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ReadException failed ? failed : e;
    }
  }

  private static void note(
      Caller caller, List<String> keys, AtomicLong startNanos, Supplier<List<Door.Seen>> read) {
    try {
      List<Door.Seen> answers = read.get();
      long endNanos = System.nanoTime();
      for (int i = 0; i < keys.size(); i++) {
        caller.noteAnswer(keys.get(i), answers.get(i), startNanos.get(), endNanos);
      }
    } catch (ReadException e) {
      caller.noteNoAnswer(keys.getFirst(), "failed", startNanos.get(), System.nanoTime());
    }
  }
}
