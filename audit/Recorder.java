import dev.rangefence.client.RangefenceClient;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.postgres.PostgresStorage;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/**
 * Sends load through one door of a cluster until the file {@code stop} appears. README.md describes
 * the record that it leaves.
 *
 * <p>Arguments: folder, door, address, and for the linked door its own address, and on PostgreSQL
 * the database's URL and the cluster's name. The door {@code users} also takes the gateway's
 * address.
 */
public final class Recorder {
  private static final int PROBES = 32;

  private final Path folder;
  private final String name;
  private final Caller caller;
  private final Load load = new Load();
  private final Map<String, Long> servedSinceNanos = new ConcurrentHashMap<>();
  private final Queue<String> doubtful = new ConcurrentLinkedQueue<>();

  private Recorder(Path folder, Caller caller) {
    this.folder = folder;
    this.name = caller.name();
    this.caller = caller;
  }

  public static void main(String[] args) throws Exception {
    Door door =
        switch (args[1]) {
          case "gateway", "pipeline" -> new Redis(portOf(args[2]), Access.SHOP);
          case "linked" -> {
            var builder = LinkedCache.builder("app-1", args[3]).memoryBytes(64 << 20);
            if (Access.TLS) {
              builder.cluster("audit").zone("c").tls(Access.KEYRING.resolve("cache"));
            }
            if (args.length > 4) {
              builder.store(PostgresStorage.at(args[4], null, args[5]));
            }
            yield new Library(builder.join(args[2]));
          }
          default -> new Library(Access.SHOP.builder(args[2]).build());
        };
    Path folder = Path.of(args[0]);
    try (var record = new PrintWriter(Files.newBufferedWriter(folder.resolve(args[1] + ".ops")))) {
      new Recorder(folder, new Caller(record, args[1], door)).run(args);
    }
    System.exit(0);
  }

  private static int portOf(String address) {
    return Integer.parseInt(address.split(":")[1]);
  }

  private void run(String[] args) throws Exception {
    String address = args[2];
    // Each sweep has a name of its own, so that its values are new.
    String job = name.split("-")[0];
    switch (job) {
      case "pipeline" -> Pipelines.writes(caller, "{stall}long", 10_000);
      case "holder" -> load.repeat(2, 15, () -> read("mostly", 0, 12));
      case "shortcuts" -> new Shortcuts(caller, address).start(load);
      case "sharers" -> {
        new Sharers(caller, address).start(load);
        Dozers.start(load, caller, address);
      }
      case "storm" -> {
        Storms storms = new Storms(caller, address);
        storms.start(load, 1);
        storms.overlap(load);
      }
      case "contended" -> new Storms(caller, address).start(load, 4);
      case "surge" -> Storms.surge(caller, address);
      case "sweep" -> Storms.sweep(caller, address);
      case "users" -> new Users(caller, address, portOf(args[3])).start(load);
      case "misses" -> {
        Misses misses = new Misses(caller, address);
        misses.fill();
        Files.createFile(folder.resolve("filled"));
        misses.start(load);
      }
      default -> startLoad();
    }
    Path stop = folder.resolve(name.equals("storm") || name.equals("misses") ? "calm" : "stop");
    while (!List.of("pipeline", "surge", "sweep").contains(job) && !Files.exists(stop)) {
      Thread.sleep(100);
      if (servedSinceNanos.size() == 2 * PROBES) {
        long oldest = servedSinceNanos.values().stream().min(Long::compare).orElseThrow();
        Path draft = Files.writeString(folder.resolve(name + ".draft"), oldest + "\n");
        Files.move(draft, folder.resolve(name + ".served"), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    load.stop();
    if (caller.door() instanceof Library(RangefenceClient client)) {
      Caller.count(
          "leased reads of the holder", name.equals("holder") ? client.stats().local() : 0);
      client.close();
      Caller closed = caller.as("closed", caller.door());
      Load.keys("probe", 0, PROBES).forEach(key -> closed.read(List.of(key)));
    }
    Files.write(
        folder.resolve(name + ".counts"),
        Caller.COUNTS.entrySet().stream()
            .map(each -> each.getKey() + "\t" + each.getValue())
            .toList());
  }

  private void startLoad() {
    load.repeat(3, 30, () -> change("hot:" + Load.random(6)));
    load.repeat(3, 15, () -> read("hot", Load.random(6), 1));
    load.repeat(1, 400, () -> change("mostly:" + Load.random(12)));
    load.repeat(3, 8, () -> read("mostly", Load.random(12), 1));
    load.repeat(1, 300, () -> change("quiet:" + Load.random(200)));
    load.repeat(1, 100, () -> read("quiet", Load.random(190), 10));
    load.repeat(
        1,
        50,
        () ->
            caller.read(List.of("hot:" + Load.random(6), "mostly:" + Load.random(12), "quiet:0")));
    load.repeat(1, 40, () -> read("born", birthSlot() - 3, 8));
    load.repeat(
        1,
        250,
        () ->
            caller.write(new Door.Write("born:" + birthSlot(), caller.fresh(), "is", Door.ABSENT)));
    load.repeat(2, 30, () -> read("crowd", 0, 1));
    for (String key : Load.keys("probe", 0, PROBES)) {
      load.repeat(1, 600, () -> probe("put " + key, () -> caller.put(key).equals("ok")));
      load.repeat(1, 200, () -> probe("get " + key, () -> !caller.read(List.of(key)).isEmpty()));
    }
    // Each of these keys is written once, so a write that lands late cannot be covered up.
    load.repeat(1, 30, () -> new Thread(this::writeOnce).start());
    load.repeat(1, 400, () -> caller.read(doubtful.stream().limit(1024).toList()));
    new Instants(caller).start(load);
    if (Boolean.getBoolean("large")) {
      startLargeValues();
    }
    if (caller.door() instanceof Redis) {
      load.repeat(1, 2000, () -> Pipelines.writes(caller, "piped" + caller.fresh(), 50));
      load.repeat(2, 500, () -> Pipelines.mixed(caller.as("ordered", caller.door())));
    }
  }

  private void startLargeValues() {
    load.repeat(1, 150, () -> caller.put(someMediumKey(), caller.fresh() + Door.MEDIUM));
    load.repeat(1, 25, () -> caller.read(List.of(someMediumKey(), someMediumKey())));
    load.repeat(1, 2000, () -> caller.put("large:" + Load.random(2), caller.fresh() + Door.LARGE));
    load.repeat(1, 200, () -> read("large", Load.random(2), 1));
    load.repeat(1, 400, () -> caller.read(List.of("large:0", "hot:0", "large:1", "large:0")));
  }

  private static String someMediumKey() {
    return "medium:" + Load.random(Load.random(2) == 0 ? 4 : 64);
  }

  private void read(String family, long first, int count) {
    caller.read(Load.keys(family, first, count));
  }

  private void writeOnce() {
    String key = "{stall}" + caller.fresh();
    if (caller.put(key).equals("unknown")) {
      doubtful.add(key);
      if (doubtful.size() > 400) {
        doubtful.poll();
      }
    }
  }

  private void probe(String what, BooleanSupplier attempt) {
    long startNanos = System.nanoTime();
    if (attempt.getAsBoolean()) {
      servedSinceNanos.put(what, startNanos);
    }
  }

  private void change(String key) {
    String value = Load.random(5) == 0 ? Door.NONE : caller.fresh();
    switch (Load.random(5)) {
      case 0, 1 ->
          caller
              .read(List.of(key))
              .forEach(seen -> caller.write(new Door.Write(key, value, "is", seen)));
      case 2 -> caller.write(new Door.Write(key, value, "present", Door.ABSENT));
      default -> caller.put(key, value);
    }
    caller.read(List.of(key));
  }

  private static long birthSlot() {
    return System.nanoTime() / 300_000_000;
  }
}
