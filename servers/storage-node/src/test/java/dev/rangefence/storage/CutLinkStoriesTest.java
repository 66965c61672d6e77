package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.storage.group.Group;
import dev.rangefence.storage.group.TransferMessage;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G12: links that fail while Raft sees nothing wrong, so that no election would mend them. */
final class CutLinkStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final WriteResult APPLIED = new WriteResult.Applied();

  private SimStorage storage;
  private SimWorld world;
  private Token token;
  private String leader;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(5, folder).up();
    world = storage.world;
    token = storage.own();
    leader = storage.leaderOf(KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatTheCacheServerCannotReachIsReachedThroughAFollower(boolean repliesOnly) {
    world.wires().hold(repliesOnly ? leader : "cache-1", repliesOnly ? "cache-1" : leader);

    assertThat(timeToWrite(1)).isLessThan(Duration.ofSeconds(3));
    assertThat(timeToWrite(2)).isLessThan(Duration.ofMillis(50));
    assertThat(storage.read(KEY)).isEqualTo(new Stored(Version.of(token, 2), OPEN));
    assertThat(storage.leaderOf(KEY)).isEqualTo(leader);
  }

  @Test
  void theDirectPathIsTakenAgainOnceItWorks() {
    world.wires().hold("cache-1", leader);
    timeToWrite(1);
    world.wires().heal();
    for (int sequence = 2; sequence < 1000; sequence++) {
      assertThat(storage.write(KEY, Version.of(token, sequence), OPEN)).isEqualTo(APPLIED);
      world.runFor(Duration.ofMillis(20));
    }

    storage.servers.keySet().stream()
        .filter(node -> !node.equals(leader))
        .forEach(follower -> world.wires().hold("cache-1", follower));

    assertThat(timeToWrite(1000)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void aTabletThatWasHandedOverArrivesThoughTheTwoLeadersAreCutFromEachOther() {
    int target = storage.tabletOf(KEY).group() % 3 + 1;
    String receiver = storage.raft.group(Group.nameOf(target)).leader().orElseThrow();
    assertThat(receiver).isNotEqualTo(leader);
    world
        .wires()
        .holdAt(
            leader,
            receiver,
            message ->
                message instanceof TransferMessage.Deliver delivery
                    && delivery.step() instanceof Command.Activate);
    storage.admin.move(KEY.position(), target);
    world.runFor(Duration.ofMillis(200));
    assertThat(storage.tabletOf(KEY).group()).isNotEqualTo(target);
    world.wires().hold(leader, receiver);

    assertThat(timeToWrite(1)).isLessThan(Duration.ofSeconds(5));
    assertThat(storage.settle().locate(KEY.position()).orElseThrow().route().group())
        .isEqualTo(target);
  }

  /** Resends, as a cache server does. */
  private Duration timeToWrite(int sequence) {
    long start = world.nowNanos();
    while (!storage.write(KEY, Version.of(token, sequence), OPEN).equals(APPLIED)) {
      assertThat(Duration.ofNanos(world.nowNanos() - start)).isLessThan(Duration.ofSeconds(30));
    }
    return Duration.ofNanos(world.nowNanos() - start);
  }
}
