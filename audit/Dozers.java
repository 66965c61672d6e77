import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import java.util.List;

/** Clients that lease keys and fall silent, so that writes, moves and faults meet lapsed leases. */
final class Dozers {
  private Dozers() {}

  static void start(Load load, Caller caller, String seeds) {
    // The last often outlasts the time for which an owner remembers a silent client's leases.
    for (int meanDozeMillis : new int[] {600, 1500, 5000, 30_000}) {
      RangefenceClient client = Access.SHOP.builder(seeds).copies(Copies.LEASE).build();
      Caller dozer = caller.as("dozer" + meanDozeMillis, new Library(client));
      load.repeat(1, meanDozeMillis, () -> wake(dozer, client));
    }
  }

  private static void wake(Caller dozer, RangefenceClient client) {
    // Every owner replies about other keys first, which renews its lapsed leases.
    dozer.read(Load.keys("unused", Load.random(1000), 16));
    long before = client.stats().local();
    readAll(dozer);
    Caller.count("copies that outlasted a lapse", client.stats().local() - before);
    for (int round = 0; round < 5; round++) {
      readAll(dozer);
    }
  }

  private static void readAll(Caller dozer) {
    Load.keys("mostly", 0, 12).forEach(key -> dozer.read(List.of(key)));
    dozer.read(Load.keys("quiet", 0, 16));
  }
}
