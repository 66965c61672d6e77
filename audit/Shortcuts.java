import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Load for the rarer ways in which a read is answered or a write let through. Each step also counts
 * the signs, as an application can see them, that it took the way that it aims at.
 */
final class Shortcuts {
  private record Reply(long startNanos, long endNanos, List<Versioned> answers) {}

  private final String seeds;
  private final RangefenceClient copyless;
  private final RangefenceClient revalidating;
  private final Caller crowd;
  private final Caller revalidator;

  Shortcuts(Caller caller, String seeds) {
    this.seeds = seeds;
    this.copyless = Access.SHOP.builder(seeds).copies(Copies.NONE).build();
    this.revalidating = Access.SHOP.builder(seeds).copies(Copies.REVALIDATE).build();
    this.crowd = caller.as("crowd", new Library(copyless));
    this.revalidator = caller.as("revalidator", new Library(revalidating));
  }

  void start(Load load) {
    load.repeat(2, 10, () -> crowd.put("crowd:0"));
    load.repeat(1, 15, this::throng);
    load.repeat(1, 1500, this::flood);
    load.repeat(1, 20, () -> crowd.read(Load.keys("mostly", Load.random(12), 1)));
    load.repeat(1, 10, this::revalidate);
    load.repeat(1, 400, this::leave);
  }

  /** A client without copies can give two reads one object only if they shared a reply. */
  private void throng() throws InterruptedException {
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      reads.add(ask("crowd:0", 1));
      Thread.sleep(Load.random(2));
    }
    Map<Bytes, Integer> readers = new IdentityHashMap<>();
    for (Versioned answer : await("crowd:0", reads)) {
      if (answer.found()) {
        readers.merge(answer.value(), 1, Integer::sum);
      }
    }
    readers.values().forEach(n -> Caller.count("reads that shared a reply", n > 1 ? n : 0));
  }

  /** A link keeps its order, so a read that sees a later write of its client had not yet left. */
  private void flood() {
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      reads.add(ask("flood:0", 1024));
    }
    // Lets the client's loop end the turn in which it took the reads.
    for (int turn = 0; turn < 2; turn++) {
      copyless.ready().exceptionally(_ -> null).join();
    }
    String small = crowd.fresh() + "s";
    crowd.put("flood:0", small);
    long passed =
        await("flood:0", reads).stream().filter(a -> Library.seen(a).name().equals(small)).count();
    Caller.count("reads held back until a later write had passed", passed);
  }

  private CompletableFuture<Reply> ask(String key, int times) {
    long startNanos = System.nanoTime();
    return copyless
        .getAllAsync(Collections.nCopies(times, Key.of(key)))
        .exceptionally(_ -> List.of())
        .thenApply(answers -> new Reply(startNanos, System.nanoTime(), answers));
  }

  /** Records and returns each read's different answers. */
  private List<Versioned> await(String key, List<CompletableFuture<Reply>> reads) {
    List<Versioned> all = new ArrayList<>();
    for (CompletableFuture<Reply> read : reads) {
      Reply reply = read.join();
      if (reply.answers.isEmpty()) {
        crowd.noteNoAnswer(key, "failed", reply.startNanos, reply.endNanos);
      }
      for (Versioned answer : reply.answers.stream().distinct().toList()) {
        crowd.noteAnswer(key, Library.seen(answer), reply.startNanos, reply.endNanos);
        all.add(answer);
      }
    }
    return all;
  }

  /** This client has one read open at a time, so its counts say how that one was answered. */
  private void revalidate() {
    ClientStats before = revalidating.stats();
    revalidator.read(Load.keys(Load.random(3) == 0 ? "hot" : "mostly", Load.random(6), 1));
    ClientStats after = revalidating.stats();
    if (after.throughBackup() > before.throughBackup()) {
      boolean confirmed = after.revalidated() > before.revalidated();
      Caller.count(confirmed ? "copies that a backup confirmed" : "values that a backup sent", 1);
    }
  }

  /** A client leases two keys and closes. One is written meanwhile, and the other just after. */
  private void leave() throws InterruptedException {
    List<String> keys = Load.keys("parting", 0, 2);
    RangefenceClient client = Access.SHOP.builder(seeds).build();
    Caller leaver = crowd.as("leaver", new Library(client));
    boolean leased = false;
    for (int i = 0; i < 20 && !leased; i++) {
      long before = client.stats().local();
      leaver.read(keys);
      leased = client.stats().local() == before + keys.size();
    }
    Caller closing = leaver.as("closing", leaver.door());
    Thread reader =
        Thread.ofPlatform()
            .start(() -> {
              for (int i = 0; i < 200 && !closing.read(keys).isEmpty(); i++) {
                Thread.yield();
              }
            });
    Thread writer = Thread.ofPlatform().start(() -> crowd.put(keys.getFirst()));
    Thread.sleep(Load.random(3));
    client.close();
    long closedNanos = System.nanoTime();
    Caller closed = leaver.as("closed", leaver.door());
    closed.read(keys);
    boolean written = crowd.put(keys.getLast()).equals("ok");
    // A lease that was not given back would hold this write up for about 500 ms.
    boolean prompt = written && System.nanoTime() - closedNanos < 200_000_000;
    Caller.count("closed clients whose leases held up no write", leased && prompt ? 1 : 0);
    closed.read(keys.subList(1, 2));
    closed.put(keys.getLast());
    reader.join();
    writer.join();
  }
}
