package dev.rangefence.simulation;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Races that random faults seldom show, since there the next write soon drops a stale key. Here no
 * node fails, a key is written once in a scene, and all keys are read after it.
 */
public final class FrontedStories {
  private static final int SCENES = 4;
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(id -> Key.of("sql/t/{one-range}" + id)).toList();

  private final SimWorld world;
  private final SimFrontedDatabase database;
  private final SimCluster cluster;
  private final AdminClient admin;

  private FrontedStories(long seed, FileSystem disk) {
    world = new SimWorld(seed);
    database = new SimFrontedDatabase(world, new Tally(), rows(KEYS, 0));
    cluster = SimCluster.fronting(database, world, disk.getPath("/raft"), new Tally());
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
  }

  /**
   * Names a key that was read stale, or gives null. The story is "moves", "rounds", "restore",
   * "silence", "loss" or "record".
   */
  public static @Nullable String failureOf(String story, long seed) throws IOException {
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      FrontedStories stories = new FrontedStories(seed, disk);
      try {
        return stories.play(story);
      } finally {
        stories.cluster.close();
      }
    }
  }

  private @Nullable String play(String story) {
    world.await(admin.create(false));
    world.await(admin.reserveFronted());
    world.runFor(Duration.ofSeconds(10));
    if (story.equals("record")) {
      return new PrimaryKeyStory(world, cluster, database).play();
    }
    RangefenceClient client = Traffic.client(cluster, "reader");
    if (story.equals("loss")) {
      return loseACommit(client);
    }
    String stale = staleKey(client);
    if (story.equals("silence")) {
      return writeAfterSilences(client);
    }
    for (int scene = 1; scene <= SCENES && stale == null; scene++) {
      switch (story) {
        case "moves" -> writeDuringAMove(scene);
        case "rounds" -> database.writeInRounds(rows(KEYS.subList(98, 100), scene), scene == 1);
        default -> reloadFromADump(scene);
      }
      for (int tick = 0; tick < 70; tick++) {
        world.runFor(Duration.ofMillis(100));
        client.getAsync(KEYS.getLast()); // So that a new generation has it before its writer comes.
      }
      stale = staleKey(client);
    }
    return stale;
  }

  /** The last lease is old in the first scene, and still runs in the second. */
  private @Nullable String writeAfterSilences(RangefenceClient client) {
    String stale = null;
    for (int scene = 1; scene <= 2 && stale == null; scene++) {
      database.cutOffAll(true);
      world.runFor(Duration.ofMillis(scene == 1 ? 2700 : 100));
      database.write(rows(KEYS, scene), Duration.ZERO);
      world.runFor(Duration.ofMillis(10));
      stale = staleKey(client);
      database.cutOffAll(false);
      world.runFor(Duration.ofSeconds(4));
      stale = stale == null ? staleKey(client) : stale;
    }
    return stale;
  }

  private void reloadFromADump(int scene) {
    Runnable restore = database.dumpState();
    database.write(rows(KEYS, scene), Duration.ZERO);
    world.runFor(Duration.ofSeconds(4));
    restore.run();
  }

  /** Each commit is read while the standby lacks it. It gets only the first. */
  private @Nullable String loseACommit(RangefenceClient client) {
    for (int commit = 1; commit <= 2; commit++) {
      database.replicate();
      database.write(rows(KEYS.subList(0, 1), commit), Duration.ofSeconds(10));
      world.runFor(Duration.ofSeconds(2));
      world.await(client.getAsync(KEYS.getFirst()));
    }
    database.failOver();
    return staleKey(client);
  }

  private void writeDuringAMove(int scene) {
    admin.move(KEYS.getFirst().position(), cluster.caches.get(scene % 2));
    for (Key key : KEYS) {
      world.after(
          world.random().nextLong(10_000_000),
          () -> database.write(rows(List.of(key), scene), Duration.ofSeconds(10)));
    }
  }

  private @Nullable String staleKey(RangefenceClient client) {
    for (Key key : KEYS) {
      for (int use = 0; use < 3; use++) {
        int first = database.states().size() - 1;
        Bytes read = world.await(client.getAsync(key)).value();
        if (database.states().stream().skip(first).noneMatch(rows -> read.equals(rows.get(key)))) {
          return key + " was stale";
        }
      }
    }
    return null;
  }

  private static Map<Key, Bytes> rows(List<Key> keys, int number) {
    Map<Key, Bytes> rows = new LinkedHashMap<>();
    keys.forEach(key -> rows.put(key, Bytes.utf8("[" + number + "]")));
    return rows;
  }
}
