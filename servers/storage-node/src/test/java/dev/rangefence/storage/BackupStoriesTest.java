package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.backup.BackupMessage.Confirm;
import dev.rangefence.store.backup.BackupMessage.Done;
import dev.rangefence.store.backup.BackupMessage.Failed;
import dev.rangefence.store.backup.BackupMessage.ReadValues;
import dev.rangefence.store.backup.BackupMessage.Values;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup has opened its view of one group, and is slow to come back (K1, K2). */
final class BackupStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final Bytes SHUT = Bytes.utf8("shut");

  private SimStorage storage;
  private SimWorld world;
  private SimProcess backup;
  private Caller<BackupMessage> caller;
  private Token token;
  private int group;
  private String leader;

  @BeforeEach
  void openAView(@TempDir Path folder) {
    storage = new SimStorage(7, folder).up();
    world = storage.world;
    token = storage.own();
    storage.write(KEY, Version.of(token, 1), OPEN);
    group = storage.tabletOf(KEY).group();
    leader = storage.leaderOf(KEY);
    backup = world.process("backup", Role.CLIENT);
    caller = new Caller<>(backup, BackupMessage.PROTOCOL, backup.loop());
    assertThat(ask(new BackupMessage.Open())).isInstanceOf(BackupMessage.Opened.class);
  }

  @Test
  void writesWaitForTheConfirmationAndReadsDoNot() {
    CompletableFuture<WriteResult> write =
        storage.call(store -> store.write(KEY, Version.of(token, 2), SHUT));
    world.runFor(Duration.ofMillis(100));
    assertThat(storage.read(KEY).value()).isEqualTo(OPEN);
    assertThat(write).isNotDone();

    assertThat(ask(new Confirm())).isEqualTo(new Done());
    world.runFor(Duration.ofMillis(100));
    assertThat(write).isCompletedWithValue(new WriteResult.Applied());
  }

  @Test
  void aWriteAfterThePauseSpoilsTheView() {
    shut();
    assertThat(ask(new Confirm())).isInstanceOf(Failed.class);
  }

  @Test
  void aWriteThroughAnotherLeaderSpoilsTheView() {
    storage.raft.isolate(leader);
    world.runFor(Duration.ofSeconds(5));
    shut();
    assertThat(ask(new Confirm())).isInstanceOf(Failed.class);
  }

  @Test
  void aTabletThatLeavesSpoilsTheView() {
    moveTheTablet();
    assertThat(ask(new Confirm())).isInstanceOf(Failed.class);
  }

  @Test
  void aConfirmedViewOutlastsWritesMovesAndItsLeadership() {
    assertThat(ask(new Confirm())).isEqualTo(new Done());
    shut();
    moveTheTablet();
    storage.raft.isolate(leader);
    world.runFor(Duration.ofSeconds(5));

    assertThat(ask(new ReadValues(List.of(KEY))))
        .isEqualTo(new Values(List.of(new Stored(Version.of(token, 1), OPEN))));
  }

  @Test
  void valuesComeRightWhetherOrNotTheKeysAreNeighbours() {
    ask(new BackupMessage.Close());
    List<Key> keys = IntStream.range(10, 20).mapToObj(i -> Key.of("{door}" + i)).toList();
    keys.forEach(key -> storage.write(key, Version.of(token, 2), key.bytes()));
    storage.write(keys.get(5), Version.of(token, 3), null);
    ask(new BackupMessage.Open());
    ask(new Confirm());
    storage.write(keys.get(1), Version.of(token, 4), SHUT);

    for (String wanted : List.of("01234", "0123456789", "0246", "56", "9", "310", "")) {
      List<Key> some = wanted.chars().mapToObj(digit -> keys.get(digit - '0')).toList();
      List<Stored> expected =
          some.stream()
              .map(key ->
                  key.equals(keys.get(5))
                      ? Stored.ABSENT
                      : new Stored(Version.of(token, 2), key.bytes()))
              .toList();
      assertThat(ask(new ReadValues(some))).isEqualTo(new Values(expected));
    }
  }

  @Test
  void aViewThatIsClosedStillAnswersTheReadsThatWereWaiting() {
    ask(new Confirm());
    storage.diskReads = new CompletableFuture<>();
    List<CompletableFuture<BackupMessage>> reads =
        IntStream.range(0, 10).mapToObj(_ -> send(new ReadValues(List.of(KEY)))).toList();
    ask(new BackupMessage.Close());

    storage.diskReads.complete(null);

    assertThat(reads.stream().map(world::await))
        .containsOnly(new Values(List.of(new Stored(Version.of(token, 1), OPEN))));
  }

  @Test
  void aViewThatNobodyUsesIsClosed() {
    world.runFor(BackupMessage.VIEW_PATIENCE.plusSeconds(1));
    assertThat(ask(new ReadValues(List.of(KEY)))).isInstanceOf(Failed.class);
  }

  @Test
  void noBackupBeginsAndNoUserMovesATabletWhileTheAuditLogIsFull() {
    backup.appearAs(
        new Peer(
            "simulated", null, "cli", Role.CLIENT, Set.of(Right.values()), "ada", "", _ -> true));
    StorageAdmin admin =
        new StorageAdmin(
            backup,
            backup.loop(),
            SimStorage.CONTROLLERS.stream().map(SimWorld::addressOf).toList());
    Audit.admitActsWhile(() -> false);
    try {
      assertThat(ask(new Confirm())).asString().contains(Audit.NO_ROOM);
      assertThatThrownBy(() -> world.await(admin.move(KEY.position(), 1 + group % 3)))
          .hasMessageContaining(Audit.NO_ROOM);
    } finally {
      Audit.admitActsWhile(() -> true);
    }
    assertThat(storage.tabletOf(KEY).group()).isEqualTo(group);
  }

  private void shut() {
    assertThat(storage.write(KEY, Version.of(token, 2), SHUT)).isEqualTo(new WriteResult.Applied());
  }

  private void moveTheTablet() {
    world.await(storage.admin.move(KEY.position(), 1 + group % 3));
  }

  private BackupMessage ask(BackupMessage.Step step) {
    return world.await(send(step));
  }

  private CompletableFuture<BackupMessage> send(BackupMessage.Step step) {
    BackupMessage request = new BackupMessage.ToGroup(group, 1, step);
    return backup.call(
        () -> caller.call(SimWorld.addressOf(leader), request, Duration.ofSeconds(10)));
  }
}
