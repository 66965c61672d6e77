package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.WriteResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One tag is written without a pause, while its tablet moves over a slow link. */
final class BusyTabletStoriesTest {
  private static final int KEYS = 30_000;
  private static final int WRITES_PER_STEP = 40;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final Key FIRST = key(0);

  private final Map<Key, Version> applied = new HashMap<>();
  private SimStorage storage;
  private Token token;
  private int source;
  private int target;
  private String sender;
  private String receiver;
  private int sequence;
  private int open;
  private long lastAppliedNanos;
  private long longestGapNanos;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(7, folder);
    token = storage.up().own();
    source = storage.tabletOf(FIRST).group();
    target = source % 3 + 1;
    sender = storage.leaderOf(FIRST);
    receiver = storage.raft.group(Group.nameOf(target)).leader().orElseThrow();
    lastAppliedNanos = storage.world.nowNanos();
    while (sequence < KEYS) {
      writeForAStep();
    }
  }

  @Test
  void aTabletThatChangesFasterThanOnePageAtATimeCopiesItMovesWithAShortFreeze() {
    storage.world.wires().delay(sender, receiver, Duration.ofMillis(800));

    CompletableFuture<Void> move = storage.admin.move(FIRST.position(), target);
    while (!move.isDone()) {
      writeForAStep();
    }

    assertThat(move).isCompleted();
    assertThat(Duration.ofNanos(longestGapNanos)).isLessThan(Duration.ofSeconds(3));
    assertNothingIsLost();
  }

  @Test
  void aFreezeThatOverrunsIsAbortedAndItsLatePagesActivateNothing() {
    storage.world.wires().delay(sender, receiver, Duration.ofMillis(800));
    FakeGroup receiving = storage.raft.group(Group.nameOf(target));

    CompletableFuture<Void> move = storage.admin.move(FIRST.position(), target);
    while (storage.world.nowNanos() - lastAppliedNanos < 3 * STEP.toNanos()) {
      assertThat(move).isNotDone();
      writeForAStep();
    }
    receiving.holdCommits(true);
    writeFor(Duration.ofSeconds(4));
    receiving.holdCommits(false);
    writeFor(Duration.ofSeconds(2));

    assertThat(move).isCompletedExceptionally();
    assertThat(storage.tabletOf(FIRST).group()).isEqualTo(source);
    assertThat(Duration.ofNanos(longestGapNanos))
        .isBetween(Duration.ofMillis(1900), Duration.ofMillis(2500));
    assertNothingIsLost();
  }

  private void writeFor(Duration time) {
    for (long step = 0; step < time.dividedBy(STEP); step++) {
      writeForAStep();
    }
  }

  private void writeForAStep() {
    for (int i = 0; i < WRITES_PER_STEP && open < 10 * WRITES_PER_STEP; i++) {
      Key key = key(sequence % KEYS);
      Version version = Version.of(token, ++sequence);
      open++;
      CompletableFuture<WriteResult> write = storage.call(s -> s.write(key, version, Bytes.EMPTY));
      write.thenAccept(result -> {
        open--;
        if (result instanceof WriteResult.Applied) {
          applied.put(key, version);
          lastAppliedNanos = storage.world.nowNanos();
        }
      });
    }
    storage.world.runFor(STEP);
    longestGapNanos = Math.max(longestGapNanos, storage.world.nowNanos() - lastAppliedNanos);
  }

  private void assertNothingIsLost() {
    storage.world.wires().heal();
    storage.world.runFor(Duration.ofSeconds(3));
    applied.forEach(
        (key, version) -> assertThat(storage.read(key).version()).isGreaterThanOrEqualTo(version));
  }

  private static Key key(int number) {
    return Key.of("{busy}" + number);
  }
}
