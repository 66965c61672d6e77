package dev.rangefence.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What no seed is long or wide enough for: ranges that are narrower than a slice, and tokens that
 * are replaced for their age (G5) while other ranges move, and before their own does.
 */
class AgeingTokensTest {
  private static final int RANGES = 8192;
  private static final int SECONDS_TO_AGE = 610;

  /** About eight to a range. */
  private static final List<Key> MOVING = keysIn(0);

  private static final List<Key> AGEING = keysIn(1);

  private final SimWorld world = new SimWorld(1);
  private final Map<Key, Versioned> written = new HashMap<>();
  private SimCluster cluster;
  private AdminClient admin;
  private RangefenceClient client;

  private static List<Key> keysIn(int part) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> Key.of("k" + number))
        .filter(key -> key.position() >>> 56 == part)
        .limit(256)
        .toList();
  }

  @Test
  void readsStayRightAndHandOversWarm() throws IOException {
    Simulate.silenceLogs();
    Tally tally = new Tally();
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      start(disk, tally);
      MOVING.forEach(this::put);
      AGEING.forEach(this::delete);
      AGEING.forEach(this::put);
      List<Token> young = AGEING.stream().map(key -> written.get(key).version().token()).toList();

      for (int second = 0; second < SECONDS_TO_AGE; second++) {
        changeAndMove(MOVING);
        world.runFor(ofSeconds(1));
      }
      for (int i = 0; i < AGEING.size(); i++) {
        assertThat(put(AGEING.get(i))).as("a token that has aged").isGreaterThan(young.get(i));
      }
      for (int move = 0; move < 60; move++) {
        changeAndMove(AGEING);
        world.runFor(ofSeconds(1));
      }
      cluster.close();
    }

    assertThat(tally.of("cache HANDOVER_ADOPTED")).isGreaterThan(3L * SECONDS_TO_AGE);
    assertThat(tally.of("cache HANDOVER_CHECKS"))
        .isLessThan(tally.of("cache HANDOVER_ADOPTED") / 20);
  }

  private void start(FileSystem disk, Tally tally) {
    SimCluster.Shape shape =
        new SimCluster.Shape(
            3,
            ControllerSettings.defaults().withRanges(RANGES).withSharder(false),
            CacheSettings.defaults().withLoops(2).withMemoryBytes(16 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), tally, shape);
    world.runFor(ofSeconds(20));
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    SimProcess app = cluster.newProcess("app", Role.CLIENT);
    client =
        RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
            .loop(app.loop())
            .network(app)
            .copies(Copies.NONE)
            .build();
  }

  private void changeAndMove(List<Key> keys) {
    delete(any(keys));
    put(any(keys));
    long position = any(keys).position();
    String owner = world.await(admin.locate(position)).owner();
    world.await(
        admin.move(
            position, any(cluster.caches.stream().filter(it -> !it.equals(owner)).toList())));
    assertThat(world.await(client.getAllAsync(keys)))
        .isEqualTo(keys.stream().map(written::get).toList());
  }

  private Token put(Key key) {
    Bytes value = Bytes.utf8("at " + world.nowNanos());
    written.put(key, new Versioned(value, world.await(client.putAsync(key, value))));
    return written.get(key).version().token();
  }

  private void delete(Key key) {
    world.await(client.deleteAsync(key));
    written.put(key, Versioned.ABSENT);
  }

  private <T> T any(List<T> all) {
    return all.get(world.random().nextInt(all.size()));
  }
}
