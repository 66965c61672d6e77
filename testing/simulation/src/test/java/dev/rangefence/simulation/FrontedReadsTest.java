package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of fronted keys that are not all in memory. The keys of each tag have their own owner. */
final class FrontedReadsTest {
  private static final Bytes ROWS = Bytes.utf8("[" + "1".repeat(100) + "]");
  private static final List<Key> COLD = List.of(Key.of("sql/t/{cold}1"), Key.of("sql/t/{cold}2"));

  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private final SimWorld world = new SimWorld(1);
  private final Tally tally = new Tally();
  private final Map<Key, Bytes> rows = new HashMap<>();
  private final SimFrontedDatabase database = new SimFrontedDatabase(world, tally, rows);
  private final SimCluster cluster =
      SimCluster.fronting(database, world, disk.getPath("/raft"), tally);
  private final String coldOwner = cluster.caches.get(1);
  private final RangefenceClient client;

  FrontedReadsTest() {
    COLD.forEach(key -> rows.put(key, ROWS));
    SimProcess operator = world.process("operator", Role.CLIENT);
    AdminClient admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    world.await(admin.create(false));
    world.await(admin.reserveFronted());
    world.runFor(Duration.ofSeconds(10));
    world.await(admin.setSharder(false));
    world.await(admin.move(Key.of("{hot}").position(), cluster.caches.get(0)));
    world.await(admin.move(COLD.getFirst().position(), coldOwner));
    client = Traffic.client(cluster, "reader");
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
    disk.close();
  }

  @Test
  void anOwnerThatIsCutOffFromTheDatabaseFailsNoRead() {
    database.sever(coldOwner);
    world.runFor(Duration.ofSeconds(3));
    assertThat(world.await(client.getAllAsync(COLD)))
        .extracting(Versioned::value)
        .containsOnly(ROWS);
    assertThat(tally.of("fronted keys read together")).isPositive();
  }

  @Test
  void aValueIsKeptAlthoughTheStandbyIsAlwaysBehind() {
    for (int fill = 1; fill <= 2; fill++) {
      database.replicate();
      database.write(Map.of(COLD.getLast(), ROWS), Duration.ofSeconds(10));
      world.runFor(Duration.ofSeconds(2));
      long version = world.await(client.getAsync(COLD.getFirst())).version().value();
      assertThat(Fronted.isFleeting(version)).isEqualTo(fill == 1);
    }
  }

  @Test
  void aKeyWithNoRowsIsNotFound() {
    commit(COLD.getFirst(), Fronted.NO_ROWS);
    world.await(client.putAsync(Key.of("stored"), Fronted.NO_ROWS));
    assertThat(
            world.await(
                client.getAllAsync(List.of(COLD.getFirst(), COLD.getLast(), Key.of("stored")))))
        .extracting(Versioned::found)
        .containsExactly(false, true, true);
  }

  @Test
  void aKeyWithNoRowsIsMissingForReadersInPlaceAlsoOnceItIsLeased() {
    commit(COLD.getFirst(), Fronted.NO_ROWS);
    for (int read = 0; read < 50; read++) {
      Map<Integer, Boolean> found = new HashMap<>();
      ProvisionalReader reader =
          new ProvisionalReader() {
            @Override
            public void found(int index, Version version, ByteBuffer value) {
              found.put(index, true);
            }

            @Override
            public void missing(int index) {
              found.put(index, false);
            }

            @Override
            public void withdrawn(int index) {
              found.remove(index);
            }
          };
      assertThat(world.await(client.readInPlace(COLD, reader))).isOne();
      assertThat(found).isEqualTo(Map.of(0, false, 1, true));
      assertThat(world.await(client.getAsync(COLD.getFirst()))).isEqualTo(Versioned.ABSENT);
      world.runFor(Duration.ofMillis(50));
    }
    assertThat(client.getAsync(COLD.getFirst())).as("from a leased copy").isDone();

    commit(COLD.getFirst(), ROWS);
    assertThat(world.await(client.getAsync(COLD.getFirst())).value()).isEqualTo(ROWS);
  }

  @Test
  @ExpectedToFail(
      value = "no snapshot can pause SQL writers",
      withExceptions = AssertionError.class)
  void aSnapshotEndsThoughItsChoiceOfKeysChangesInEveryStep() {
    Key pointer = COLD.getFirst();
    IntStream.range(0, 100).forEach(n -> rows.put(Key.of("sql/t/" + n), ROWS));
    commit(pointer, Bytes.utf8("sql/t/0"));
    Queue<Runnable> steps = new ArrayDeque<>();
    CompletableFuture<Versioned> target =
        client.snapshotAsync(
            view ->
                view.getAsync(pointer)
                    .thenComposeAsync(it -> view.getAsync(Key.of(it.value().toUtf8())), steps::add),
            Duration.ofMinutes(5));
    for (int n = 1; n < 100 && !target.isDone(); n++) {
      world.runFor(Duration.ofSeconds(1)); // The next run reads the pointer.
      commit(pointer, Bytes.utf8("sql/t/" + n));
      Optional.ofNullable(steps.poll()).ifPresent(Runnable::run);
    }
    assertThat(target).isCompleted();
  }

  private void commit(Key key, Bytes value) {
    database.write(Map.of(key, value), Duration.ofSeconds(10));
    world.runFor(Duration.ofSeconds(1));
  }

  /** Its keys and values together would not fit in a frame. */
  @Test
  void aSnapshotMayHaveAsManyKeysAsAnyOther() {
    assertThat(snapshotOfHotKeysThenCold(Snapshot.MAX_KEYS - COLD.size(), 100).value())
        .isEqualTo(ROWS);
    assertThat(tally.of("fronted keys read together")).isPositive();
  }

  @Test
  void keysThatFitInNoRequestAreRefusedAtOnce() {
    assertThatThrownBy(() -> snapshotOfHotKeysThenCold(50_000, 500))
        .hasMessageContaining("16 MiB in all");
  }

  @Test
  @ExpectedToFail(
      value = "while a table is out of memory, each step reads all earlier keys again",
      withExceptions = AssertionError.class)
  void aLongWalkDoesNotReadAllItsKeysAgainAtEachStep() {
    List<Key> keys = IntStream.range(0, 200).mapToObj(id -> Key.of("sql/t/{cold}" + id)).toList();
    keys.forEach(key -> rows.put(key, ROWS));
    database.cutOff(coldOwner);
    world.runFor(Duration.ofSeconds(3));

    world.await(
        client.snapshotAsync(
            view -> {
              CompletableFuture<Versioned> walk = view.getAsync(keys.getFirst());
              for (Key key : keys) {
                walk = walk.thenCompose(_ -> view.getAsync(key));
              }
              return walk;
            },
            Duration.ofMinutes(5)));

    assertThat(tally.of("fronted keys read together")).isLessThan(keys.size() / 2);
  }

  private Versioned snapshotOfHotKeysThenCold(int count, int digits) {
    List<Key> keys =
        IntStream.range(0, count)
            .mapToObj(id -> Key.of(("sql/t/{hot}%0" + digits + "d").formatted(id)))
            .toList();
    keys.forEach(key -> rows.put(key, ROWS));
    database.cutOff(coldOwner);
    world.runFor(Duration.ofSeconds(3));
    return world.await(
        client.snapshotAsync(
            view ->
                CompletableFuture.allOf(
                        keys.stream()
                            .gather(Gatherers.windowFixed(1024))
                            .map(view::getAllAsync)
                            .toArray(CompletableFuture[]::new))
                    .thenCompose(_ -> view.getAsync(COLD.getFirst()))
                    .thenCompose(_ -> view.getAsync(COLD.getLast())),
            Duration.ofMinutes(5)));
  }
}
