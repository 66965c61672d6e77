package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot whose last two keys are not in memory, so that all its keys go in one request. */
final class WideFrontedSnapshotTest {
  private static final Bytes ROWS = Bytes.utf8("[" + "1".repeat(100) + "]");
  private static final List<Key> LAST = List.of(Key.of("sql/t/{cold}1"), Key.of("sql/t/{cold}2"));

  /** Its keys and values together would not fit in a frame. */
  @Test
  void itMayHaveAsManyKeysAsAnySnapshot() throws IOException {
    assertThat(lastAnswerOf(Snapshot.MAX_KEYS - LAST.size(), 100).value()).isEqualTo(ROWS);
  }

  @Test
  void keysThatFitInNoRequestAreRefusedAtOnce() {
    assertThatThrownBy(() -> lastAnswerOf(50_000, 500)).hasMessageContaining("16 MiB in all");
  }

  private static Versioned lastAnswerOf(int count, int digits) throws IOException {
    List<Key> keys =
        IntStream.range(0, count)
            .mapToObj(id -> Key.of(("sql/t/{hot}%0" + digits + "d").formatted(id)))
            .toList();
    Map<Key, Bytes> rows = new HashMap<>();
    keys.forEach(key -> rows.put(key, ROWS));
    LAST.forEach(key -> rows.put(key, ROWS));
    SimWorld world = new SimWorld(1);
    Tally tally = new Tally();
    SimFrontedDatabase database = new SimFrontedDatabase(world, tally, rows);
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      SimCluster cluster = SimCluster.fronting(database, world, disk.getPath("/raft"), tally);
      try {
        SimProcess operator = world.process("operator", Role.CLIENT);
        AdminClient admin =
            new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
        world.await(admin.create(false));
        world.await(admin.reserveFronted());
        world.runFor(Duration.ofSeconds(10));
        world.await(admin.setSharder(false));
        world.await(admin.move(keys.getFirst().position(), cluster.caches.get(0)));
        world.await(admin.move(LAST.getFirst().position(), cluster.caches.get(1)));
        database.cutOff(cluster.caches.get(1));
        world.runFor(Duration.ofSeconds(3));
        Versioned last = world.await(read(Traffic.client(cluster, "reader"), keys));
        assertThat(tally.of("fronted keys read together")).isPositive();
        return last;
      } finally {
        cluster.close();
      }
    }
  }

  private static CompletableFuture<Versioned> read(RangefenceClient client, List<Key> keys) {
    return client.snapshotAsync(
        view ->
            CompletableFuture.allOf(
                    keys.stream()
                        .gather(Gatherers.windowFixed(1024))
                        .map(view::getAllAsync)
                        .toArray(CompletableFuture[]::new))
                .thenCompose(_ -> view.getAsync(LAST.getFirst()))
                .thenCompose(_ -> view.getAsync(LAST.getLast())),
        Duration.ofMinutes(5));
  }
}
