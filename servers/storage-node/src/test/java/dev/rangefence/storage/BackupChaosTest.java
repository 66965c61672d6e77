package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * K1 and K2. Each writer counts up through a ring of keys, one write at a time, so a view is of one
 * instant exactly if every ring shows consecutive numbers.
 */
final class BackupChaosTest {
  private static final int RING = 8;

  private SimStorage storage;
  private SimWorld world;
  private SimProcess operator;
  private Token token;
  private List<Writer> writers;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyViewIsOfOneInstant(long seed, @TempDir Path folder) {
    start(seed, folder);
    storage.raft.withMaxDelay(Duration.ofMillis(10));
    int whole = 0;
    for (int round = 0; round < 40; round++) {
      StorageOverview overview = storage.overview();
      storage.admin.move(world.random().nextLong(), 1 + world.random().nextInt(3));
      storage.admin.split(world.random().nextLong());
      world.runFor(Duration.ofMillis(world.random().nextInt(200)));
      List<Integer> before = acknowledged();
      CompletableFuture<ClusterView> opening = open(overview);
      world.runFor(Duration.ofMillis(world.random().nextInt(30)));
      fault("storage-" + (1 + world.random().nextInt(3)));
      ClusterView view = orNull(opening);
      if (view != null) {
        whole += checkAndClose(view, before) ? 1 : 0;
      }
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(whole).isGreaterThan(5);
  }

  @Test
  void writesGoOnWhenTheBackupDiesInTheirPause(@TempDir Path folder) {
    start(1, folder);
    for (int millis = 0; millis < 20; millis++) {
      open(storage.overview());
      world.runFor(Duration.ofMillis(millis));
      operator.crash();
      operator = world.process("backup", Role.CLIENT);
      world.runFor(BackupMessage.LONGEST_PAUSE);
      int before = writers.getFirst().acknowledged;
      world.runFor(Duration.ofMillis(200));
      assertThat(writers.getFirst().acknowledged).isGreaterThan(before + RING);
    }
    writers.forEach(writer -> writer.running = false);
    world.runFor(BackupMessage.VIEW_PATIENCE);
    assertThat(checkAndClose(world.await(open(storage.overview())), acknowledged())).isTrue();
  }

  @Test
  void aViewLeavesOutTheMarksOfGateways(@TempDir Path folder) {
    start(1, folder);
    Key mark = GatewayKeys.prefix("a caller").asKey();
    WriteResult written =
        world.await(storage.call(store -> store.write(mark, Version.of(token, 1), Bytes.EMPTY)));
    assertThat(written).isInstanceOf(WriteResult.Applied.class);
    ClusterView view = world.await(open(storage.overview()));
    List<Key> found = new ArrayList<>();
    for (Cursor cursor = Cursor.over(Interval.ALL); cursor != null; ) {
      Cursor here = cursor;
      Page page = world.await(operator.call(() -> view.keys(here)));
      page.entries().forEach(entry -> found.add(entry.key()));
      cursor = page.next();
    }

    assertThat(found).hasSize(writers.size() * RING).doesNotContain(mark);
  }

  private void start(long seed, Path folder) {
    storage = new SimStorage(seed, folder).up();
    world = storage.world;
    operator = world.process("backup", Role.CLIENT);
    token = storage.own();
    writers = IntStream.range(0, 3).mapToObj(Writer::new).toList();
    writers.forEach(Writer::write);
    world.runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<ClusterView> open(StorageOverview overview) {
    SimProcess process = operator;
    return process.call(() -> ClusterView.open(process, process.loop(), overview));
  }

  private List<Integer> acknowledged() {
    return writers.stream().map(writer -> writer.acknowledged).toList();
  }

  private void fault(String node) {
    Duration length = Duration.ofMillis(world.random().nextInt(2500));
    switch (world.random().nextInt(6)) {
      case 0 -> {
        storage.crash(node);
        world.runFor(length);
        storage.start(node);
      }
      case 1 -> {
        operator.pause();
        world.runFor(length);
        operator.resume();
      }
      case 2 -> {
        storage.raft.isolate(node);
        operator.pause();
        world.runFor(length);
        operator.resume();
        world.runFor(length);
        storage.raft.reconnect(node);
      }
      case 3 -> {
        world.wires().hold("backup", node);
        world.runFor(length);
        world.wires().heal();
      }
      default -> world.runFor(length);
    }
  }

  /** False if a node has lost its view. */
  private boolean checkAndClose(ClusterView view, List<Integer> acknowledgedBefore) {
    Map<Key, Integer> found = new HashMap<>();
    Cursor cursor = Cursor.over(Interval.ALL);
    while (cursor != null) {
      Cursor here = cursor;
      Page page = orNull(operator.call(() -> view.keys(here)));
      if (page == null) {
        break;
      }
      page.entries().forEach(entry -> found.put(entry.key(), entry.version().sequence()));
      cursor = page.next();
    }
    world.await(operator.call(view::close));
    for (int i = 0; cursor == null && i < writers.size(); i++) {
      List<Integer> ring = writers.get(i).keys.stream().map(found::get).sorted().toList();
      assertThat(ring.getLast() - ring.getFirst()).as("%s", ring).isEqualTo(RING - 1);
      assertThat(ring.getLast()).isGreaterThanOrEqualTo(acknowledgedBefore.get(i));
    }
    return cursor == null;
  }

  private <T> @Nullable T orNull(CompletableFuture<T> call) {
    return world.await(call.exceptionally(_ -> null));
  }

  private final class Writer {
    final List<Key> keys = new ArrayList<>();
    int acknowledged;
    boolean running = true;

    Writer(int number) {
      IntStream.range(0, RING).forEach(i -> keys.add(Key.of(number + "/" + i)));
    }

    void write() {
      int next = acknowledged + 1;
      storage
          .call(store -> store.write(keys.get(next % RING), Version.of(token, next), Bytes.EMPTY))
          .thenAccept(result -> {
            acknowledged += result instanceof WriteResult.Applied ? 1 : 0;
            if (running) {
              world.after(Duration.ofMillis(1), this::write);
            }
          });
    }
  }
}
