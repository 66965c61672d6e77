package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.load.Digest;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.load.StorageLoad;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loader writes straight to the groups' leaders (I11). */
final class LoadStoriesTest {
  private static final Key KEY = Key.of("{door}key");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final List<Change> ONE = List.of(new Change(KEY, OPEN));

  /** A third of them share the position of {@link #KEY}. */
  private static final List<Change> MANY =
      IntStream.range(0, 4000)
          .mapToObj(i -> Key.of((i % 3 == 0 ? "{door}" : "") + i))
          .sorted()
          .map(key -> new Change(key, key.bytes()))
          .toList();

  @TempDir Path folder;
  private SimStorage storage;
  private SimWorld world;
  private SimProcess loader;
  private StorageLoad load;
  private Token token;

  private void found(long seed, Token lastToken) {
    storage = new SimStorage(seed, folder).up();
    world = storage.world;
    storage.lastToken = lastToken;
    token = storage.own();
    loader = world.process("loader", Role.CLIENT);
    load = new StorageLoad(loader, loader.loop(), storage.admin::overview, Duration.ofMinutes(2));
  }

  private void foundClosed() {
    found(7, LoadMessage.LAST_TOKEN);
  }

  @Test
  void keysAreCountedOnceHoweverOftenAndInWhateverBatchesTheyArePut() {
    foundClosed();
    List<Change> some = MANY.subList(0, 2000);
    put(IntStream.range(0, 1000).mapToObj(i -> some.get(2 * i)).toList());
    put(some.subList(7, 10));
    put(List.of(some.get(1), some.get(10), some.get(13), some.get(60)));
    put(some);

    assertThat(world.await(load.digestOf(Interval.ALL))).isEqualTo(digestOf(some));
    assertThat(storage.settle().tablets().stream().mapToLong(TabletInfo::bytes).sum())
        .isEqualTo(some.stream().mapToLong(Change::bytes).sum());
  }

  @Test
  void aLoadLeavesAloneWhatAnOwnerHasWrittenOrDeletedAndAnOwnerReplacesWhatItHasPut() {
    foundClosed();
    List<Change> three = MANY.subList(0, 3);
    storage.write(three.get(0).key(), Version.of(token, 1), OPEN);
    storage.write(three.get(1).key(), Version.of(token, 2), null);
    // A write that is fenced leaves the group remembering that its key has no record.
    storage.write(three.get(2).key(), Version.of(new Token(1), 1), OPEN);
    put(three);

    assertThat(storage.read(three.get(0).key()).value()).isEqualTo(OPEN);
    assertThat(storage.read(three.get(1).key())).isEqualTo(Stored.ABSENT);
    assertThat(storage.write(three.get(2).key(), Version.of(token, 3), null))
        .isEqualTo(new WriteResult.Applied());
    assertThat(storage.settle().tablets().stream().mapToLong(TabletInfo::bytes).sum())
        .isEqualTo(three.stream().mapToLong(it -> it.key().length()).sum() + OPEN.length());
  }

  @Test
  void theDigestSpansPagesAndIgnoresHiddenKeysAndCompression() {
    foundClosed();
    Bytes large = Bytes.wrap(new byte[3 << 20]);
    List<Change> keys =
        IntStream.range(10, 24).mapToObj(i -> new Change(Key.of("{door}" + i), large)).toList();
    keys.subList(1, keys.size()).forEach(it -> put(List.of(it)));
    put(List.of(new Change(keys.getFirst().key(), Compression.compress(large))));
    storage.write(GatewayKeys.prefix("a banner").asKey(), Version.of(token, 1), OPEN);

    assertThat(world.await(load.digestOf(Interval.ALL))).isEqualTo(digestOf(keys));
    assertThat(digestOf(ONE)).isNotEqualTo(Digest.of(KEY, Bytes.utf8("shut")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a split", "a move", "a wipe", "lost guards"})
  void theEndOutlasts(String event) {
    foundClosed();
    world.await(load.end());
    switch (event) {
      case "a split" -> world.await(storage.admin.split(KEY.position()));
      case "a move" -> world.await(move(KEY));
      case "a wipe" -> List.of(1, 2, 3).forEach(number -> wipe("storage-" + number));
      case "lost guards" -> world.await(storage.admin.dropGuards(true));
      default -> {}
    }
    storage.settle();
    Token next = storage.own();

    assertThat(world.await(load.put(ONE))).as("a late put").isFalse();
    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
    assertThat(storage.write(KEY, Version.of(next, 1), OPEN)).isEqualTo(new WriteResult.Applied());
  }

  @Test
  void aControllerCanEndIt() {
    foundClosed();
    SimProcess controller = storage.processes.get(SimStorage.CONTROLLERS.getFirst());

    world.await(
        controller.call(() -> StorageLoad.end(controller, controller.loop(), storage.controllers)));

    assertThat(world.await(load.put(ONE))).as("a late put").isFalse();
  }

  /** The leader has seen no end when it takes the keys. */
  @Test
  void keysThatFollowTheEndInTheLogAreLeftOut() {
    foundClosed();
    Change first = MANY.getFirst();
    world.await(load.digestOf(Interval.at(0)));
    var group = storage.raft.group(Group.nameOf(storage.tabletOf(first.key()).group()));
    assertThat(storage.tabletOf(first.key()).bounds().first()).isEqualTo(Long.MIN_VALUE);
    group.holdCommits(true);
    CompletableFuture<Void> end = load.end();
    world.runFor(Duration.ofMillis(100));
    CompletableFuture<Boolean> late = load.put(List.of(first));
    world.runFor(Duration.ofMillis(100));
    group.holdCommits(false);
    world.await(end);

    assertThat(world.await(late)).isFalse();
    assertThat(storage.read(first.key())).isEqualTo(Stored.ABSENT);
  }

  @Test
  void aClusterThatWasFoundedOpenTakesNoKeyAndIsNotHarmedByAnEnd() {
    found(7, new Token(100));

    assertThat(world.await(load.put(ONE))).isFalse();
    world.await(load.end());

    assertThat(storage.write(KEY, Version.of(storage.own(), 1), OPEN))
        .isEqualTo(new WriteResult.Applied());
  }

  @Test
  void aLoaderThatBeganUnderAnotherClusterIdIsRefused() {
    foundClosed();
    LoadMessage request =
        new LoadMessage.ToGroup(
            new ClusterId(1, 2),
            storage.tabletOf(KEY).group(),
            KEY.position(),
            new LoadMessage.Put(new Version(1), ONE));
    Address leader = SimWorld.addressOf(storage.leaderOf(KEY));
    Caller<LoadMessage> caller = new Caller<>(loader, LoadMessage.PROTOCOL, loader.loop());

    assertThat(world.await(caller.call(leader, request, Duration.ofSeconds(5))))
        .asString()
        .contains("since this load began");
    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void deletesHiddenKeysAndKeysOutOfOrderAreRefused() {
    foundClosed();

    for (List<Change> keys :
        List.of(
            List.of(new Change(KEY, null)),
            List.of(new Change(GatewayKeys.prefix("a banner").asKey(), OPEN)),
            List.of(ONE.getFirst(), ONE.getFirst()))) {
      assertThatThrownBy(() -> put(keys)).hasMessageContaining("not a request");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "WRITE", "ADMIN"})
  void aUserWhoLacksARightIsRefused(Right lacking) {
    foundClosed();
    Set<Right> rights = EnumSet.complementOf(EnumSet.of(lacking));
    loader.appearAs(new Peer("simulated", null, "cli", Role.CLIENT, rights, "ada", "", _ -> true));

    assertThatThrownBy(() -> put(ONE)).hasMessageContaining("needs the rights");
    assertThatThrownBy(() -> world.await(load.end())).hasMessageContaining("needs the rights");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyReplicaHasEveryKeyThoughTabletsMoveAndEachNodeIsWipedDuringAndAfterTheLoad(long seed) {
    found(seed, LoadMessage.LAST_TOKEN);
    RandomGenerator random = world.random();
    List<CompletableFuture<Boolean>> puts = new ArrayList<>();
    for (int batch = 0; batch < 100; batch++) {
      List<Change> keys = MANY.subList(40 * batch, 40 * batch + 40);
      switch (random.nextInt(6)) {
        case 0 -> storage.admin.split(keys.getFirst().key().position());
        case 1, 2 -> move(keys.getFirst().key());
        default -> {}
      }
      world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(7))));
      puts.add(load.put(keys));
      if (batch % 30 == 20) {
        wipe("storage-" + (1 + batch / 30));
      }
    }
    assertThat(puts.stream().map(world::await)).containsOnly(true);
    world.await(load.end());

    for (String node : List.of("storage-1", "storage-2", "storage-3")) {
      wipe(node);
      storage
          .overview()
          .groups()
          .forEach(it -> storage.raft.group(Group.nameOf(it.id())).elect(node));
      assertThat(world.await(load.digestOf(Interval.ALL))).isEqualTo(digestOf(MANY));
    }
  }

  /** The story, for a mutant's class loader. */
  public static final class LatePut {
    private LatePut() {}

    public static @Nullable String failureOf(Path folder) {
      LoadStoriesTest stories = new LoadStoriesTest();
      stories.folder = folder;
      try {
        stories.theEndOutlasts("a move");
        return null;
      } catch (AssertionError failure) {
        return failure.getMessage();
      }
    }
  }

  @Test
  void withNoEndInTheLogALateLoaderAddsAKey() {
    Mutant mutant = new Mutant("storage.tablet.Loads", "end", Mutant::returnTrue);

    assertThat(mutant.failureOf(LatePut.class, folder)).contains("a late put");
  }

  private void put(List<Change> keys) {
    assertThat(world.await(load.put(keys))).isTrue();
  }

  private CompletableFuture<Void> move(Key key) {
    return storage
        .admin
        .overview()
        .thenCompose(now ->
            storage.admin.move(
                key.position(), 1 + now.locate(key.position()).orElseThrow().route().group() % 3));
  }

  private void wipe(String node) {
    storage.crash(node);
    storage.raft.wipe(node);
    storage.start(node);
    storage.settle();
  }

  private static Digest digestOf(List<Change> keys) {
    return keys.stream()
        .map(it -> Digest.of(it.key(), it.value()))
        .reduce(Digest.EMPTY, Digest::plus);
  }
}
