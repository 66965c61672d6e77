package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a process knows of the controllers and the routes has to outlast those that told it. */
final class ControllerListStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final String FIRST = "controller-1";

  private SimStorage storage;
  private SimWorld world;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(11, folder);
    world = storage.world;
  }

  @Test
  void witnessesAndGatesOutliveTheOnlyControllerThatTheyWereGiven() {
    storage.seeds = 1;
    SimStorage.CONTROLLERS.forEach(storage::start);
    world.runFor(Duration.ofSeconds(2));
    storage.raft.group("placement").elect(FIRST);
    world.runFor(Duration.ofSeconds(2));
    List.of("storage-1", "storage-2", "storage-3").forEach(storage::start);
    storage.settle();
    Token token = storage.own();
    SimProcess cache = world.process("cache-2", Role.CACHE);
    Store.Opener stores = ReplicatedStore.opener(cache, List.of(SimWorld.addressOf(FIRST)));
    Store store = stores.open(cache.loop());
    world.runFor(Duration.ofSeconds(2));

    storage.crash(FIRST);
    world.runFor(Duration.ofSeconds(15));

    assertThat(stores.witnessTrouble()).isEmpty();
    assertThat(storage.servers.values()).allMatch(node -> node.witnessTrouble().isEmpty());
    storage.crash(storage.leaderOf(KEY).equals("storage-1") ? "storage-2" : "storage-1");
    assertThat(world.await(cache.call(() -> store.write(KEY, Version.of(token, 1), OPEN))))
        .isEqualTo(new WriteResult.Applied());
  }

  @Test
  void anIdleStoreFindsEveryTabletAfterAGroupHasEndedAndTheControllersHaveGone() {
    storage.up().start("storage-4");
    world.runFor(Duration.ofSeconds(5));
    storage.settle();
    SimProcess cache = world.process("cache-2", Role.CACHE);
    Store idle =
        ReplicatedStore.opener(cache, List.of(SimWorld.addressOf(FIRST))).open(cache.loop());
    world.runFor(Duration.ofSeconds(2));
    int groups = storage.overview().groups().size();

    world.await(storage.admin.drain("storage-4"));
    world.runFor(Duration.ofSeconds(60));
    assertThat(storage.settle().groups()).hasSizeLessThan(groups);
    SimStorage.CONTROLLERS.forEach(storage::crash);

    for (int i = 0; i < 100; i++) {
      Key key = Key.of("key-" + i);
      assertThat(world.await(cache.call(() -> idle.read(key)))).isEqualTo(Stored.ABSENT);
    }
  }
}
