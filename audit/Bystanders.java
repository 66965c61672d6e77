import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.linked.LinkedCache;
import java.util.List;

/** Reads that show how far a fault reaches, and reads that invite the client to cut corners. */
final class Bystanders {
  private static final int STILL_KEYS = 200;
  private static final int STILL_KEYS_A_READ = 10;
  private static final int FLASH_KEYS = 2;

  private Bystanders() {}

  static void start(Load load, Caller caller, String seeds) {
    load.repeat(4, 80, () -> caller.read(List.of("cold:" + caller.fresh())));
    load.repeat(1, 30, () -> caller.read(someStillKeys()));
    if (caller.name().equals("client")) {
      load.once(() -> Load.keys("still", 0, STILL_KEYS).forEach(caller::put));
      new Spreaders(caller, seeds).start(load);
      for (Copies copies : List.of(Copies.NONE, Copies.BOTH)) {
        RangefenceClient client = Access.SHOP.builder(seeds).copies(copies).build();
        Caller crowd = caller.as("flash-" + copies, new Library(client));
        load.repeat(1, 8, () -> readWithoutWaiting(crowd, client));
      }
    } else {
      load.repeat(1, 200, () -> caller.put(someFlashKey(), caller.fresh() + Door.MEDIUM));
    }
    if (caller.door() instanceof Library(LinkedCache linked)) {
      load.repeat(3, 15, () -> readHereAndThere(caller, linked));
    }
  }

  private static List<String> someStillKeys() {
    int first = STILL_KEYS_A_READ * Load.random(STILL_KEYS / STILL_KEYS_A_READ);
    return Load.keys("still", first, STILL_KEYS_A_READ);
  }

  private static String someFlashKey() {
    return "flash:" + Load.random(FLASH_KEYS);
  }

  /** Over a slow link, many reads of a key begin while its value is on the way. */
  private static void readWithoutWaiting(Caller crowd, RangefenceClient client) {
    String key = someFlashKey();
    long startNanos = System.nanoTime();
    client
        .getAsync(Key.of(key))
        .whenComplete((answer, failure) -> {
          long endNanos = System.nanoTime();
          if (failure == null) {
            crowd.noteAnswer(key, Library.seen(answer), startNanos, endNanos);
          } else {
            crowd.noteNoAnswer(key, "failed", startNanos, endNanos);
          }
        });
  }

  /** A snapshot with no listing, which would take it through the client anyway. */
  private static void readHereAndThere(Caller caller, LinkedCache linked) {
    List<String> keys = Instants.someChain();
    long local =
        keys.stream()
            .filter(key -> linked.ownerOf(Key.of(key)).filter(owner -> owner.isSelf()).isPresent())
            .count();
    caller.look(keys, null);
    Caller.count("linked snapshots of local and foreign keys", local % keys.size() > 0 ? 1 : 0);
  }
}
