import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Load that leaves a trace if a read spans two instants, or a batch applies in part. */
final class Instants {
  private static final List<String> DOORS = List.of("client", "linked", "gateway");
  private static final long RACE_NANOS = 400_000_000;

  private final Caller caller;

  /** A transaction with watches takes several commands, each with its own time limit. */
  private final Caller checker;

  Instants(Caller caller) {
    this.caller = caller;
    this.checker = caller.door() instanceof Redis ? caller.as("watcher", caller.door()) : caller;
  }

  void start(Load load) {
    load.repeat(1, 10, this::advanceChain);
    load.repeat(2, 20, () -> caller.read(someChain()));
    load.repeat(1, 30, () -> caller.look(someChain(), someShelf() + "item/"));
    load.repeat(1, 100, this::writeSet);
    load.repeat(1, 25, () -> caller.read(someSet()));
    load.repeat(1, 25, this::viewShelf);
    load.repeat(1, 2, this::race);
  }

  /** Each write waits for the one before, and the keys have several owners. */
  private void advanceChain() {
    Load.keys("chain-" + caller.name(), 0, 5).forEach(caller::put);
    rename(someShelf());
  }

  private static List<String> someChain() {
    List<String> keys = new ArrayList<>(Load.keys("chain-" + DOORS.get(Load.random(3)), 0, 5));
    Collections.shuffle(keys);
    return keys;
  }

  /** A set's keys always have one value. */
  private void writeSet() {
    String value = Load.random(5) == 0 ? Door.NONE : caller.fresh();
    List<String> keys = someSet();
    Map<String, String> writes = new HashMap<>();
    keys.forEach(key -> writes.put(key, value));
    caller.commit(new Door.Changes(null, null, null, writes), keys, value);
  }

  private static List<String> someSet() {
    return Load.keys("{set" + Load.random(3) + "}", 0, 3);
  }

  /** A shelf's three items are always named after the value of its head. */
  private void rename(String shelf) {
    String head = shelf + "head";
    for (Door.Seen seen : caller.read(List.of(head))) {
      String value = caller.fresh();
      Map<String, String> writes = new HashMap<>(Map.of(head, value));
      Load.keys(shelf + "item/" + seen.name(), 0, 3).forEach(key -> writes.put(key, Door.NONE));
      Load.keys(shelf + "item/" + value, 0, 3).forEach(key -> writes.put(key, value));
      checker.commit(new Door.Changes(head, seen, null, writes), List.of(head), value);
    }
  }

  private void viewShelf() {
    String shelf = someShelf();
    caller.look(Load.random(2) == 0 ? List.of() : List.of(shelf + "head"), shelf + "item/");
  }

  private static String someShelf() {
    return "{shelf" + Load.random(2) + "}";
  }

  /**
   * At one moment, each door either creates a table if the schema is not marked as dropped, or
   * marks it if it has no table. They write different keys, and only one may succeed.
   */
  private void race() throws InterruptedException {
    long round = System.nanoTime() / RACE_NANOS + 1;
    Thread.sleep(Math.max(0, (round * RACE_NANOS - System.nanoTime()) / 1_000_000));
    String schema = "{race" + round + "}";
    String value = caller.fresh();
    boolean drops = (round + DOORS.indexOf(caller.name())) % 3 == 0;
    Map<String, String> writes = Map.of(schema + (drops ? "dropped" : "table/" + value), value);
    checker.commit(
        new Door.Changes(schema + "dropped", Door.ABSENT, schema + "table/", writes),
        List.of(schema),
        value);
  }
}
