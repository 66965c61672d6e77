import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.Map;

/**
 * Users with few rights, each through the Java client and the gateway. What they may do is recorded
 * under the door {@code allowed}, and what they may not under {@code forbidden}. A user who is to
 * lose its secret has a door of its own name.
 */
final class Users {
  private final Caller caller;
  private final String seeds;
  private final int gatewayPort;

  Users(Caller caller, String seeds, int gatewayPort) {
    this.caller = caller;
    this.seeds = seeds;
    this.gatewayPort = gatewayPort;
  }

  void start(Load load) {
    for (Door door : doorsOf("tenant")) {
      Caller allowed = caller.as("allowed", door);
      load.repeat(1, 100, () -> allowed.put(ownKey(), caller.fresh()));
      load.repeat(1, 20, () -> allowed.read(List.of(ownKey())));
      Caller forbidden = caller.as("forbidden", door);
      tryToRead(load, forbidden);
      tryToWrite(load, forbidden);
      load.repeat(1, 200, () -> forbidden.read(List.of(ownKey(), otherKey())));
      if (door instanceof Library(RangefenceClient client)) {
        load.repeat(1, 1000, () -> tryToScan(client));
        load.repeat(1, 100, () -> readBesideAForbiddenKey(client));
      }
    }
    doorsOf("reader").forEach(door -> tryToWrite(load, caller.as("forbidden", door)));
    doorsOf("writer").forEach(door -> tryToRead(load, caller.as("forbidden", door)));
    doorsOf("watchman").forEach(door -> tryToRead(load, caller.as("forbidden", door)));
    for (String user : List.of("removed", "rotated")) {
      for (Door door : doorsOf(user)) {
        Caller doomed = caller.as(user, door);
        // These keys seldom change, so the client holds leased copies when it loses its rights.
        load.repeat(1, 20, () -> doomed.read(Load.keys("mostly", Load.random(12), 1)));
        load.repeat(1, 200, () -> doomed.put("quiet:" + Load.random(200)));
      }
    }
  }

  private List<Door> doorsOf(String user) {
    Access access = Access.of(user);
    return List.of(new Library(access.builder(seeds).build()), new Redis(gatewayPort, access));
  }

  private static void tryToRead(Load load, Caller forbidden) {
    load.repeat(1, 100, () -> forbidden.read(List.of(otherKey())));
    load.repeat(1, 300, () -> forbidden.look(List.of(), "{shelf0}item/"));
  }

  private static void tryToWrite(Load load, Caller forbidden) {
    load.repeat(1, 200, () -> forbidden.put(otherKey()));
    load.repeat(
        1,
        300,
        () -> {
          // A batch is under one tag, but only its first key starts with the tenant's prefix.
          List<String> keys = List.of("tenant:{shared}", "other:{shared}");
          String value = forbidden.fresh();
          var writes = Map.of(keys.getFirst(), value, keys.getLast(), value);
          forbidden.commit(new Door.Changes(null, null, null, writes), keys, value);
        });
  }

  private static void tryToScan(RangefenceClient client) {
    boolean shown = client.scan(null).handle((_, failure) -> failure == null).join();
    Caller.count("scans that a tenant was shown", shown ? 1 : 0);
  }

  /** The two calls have one owner, and often travel in one request. */
  private static void readBesideAForbiddenKey(RangefenceClient client) {
    client.getAsync(Key.of("other:{shared}"));
    try {
      client.get(Key.of("tenant:{shared}" + Load.random(1000)));
    } catch (ReadException e) {
      Caller.count("allowed reads that were denied", e.reason() == Reason.DENIED ? 1 : 0);
    }
  }

  private static String ownKey() {
    return "tenant:" + Load.random(8);
  }

  private static String otherKey() {
    return Load.random(2) == 0 ? "mostly:" + Load.random(12) : "probe:" + Load.random(32);
  }
}
