package dev.rangefence.storage;

import static dev.rangefence.storage.SimStorage.HOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tablets move and split, and guards are lost, while nodes crash, pause and are cut off. Commits
 * are slow, so that faults fall into every step of a move. Each key has an owner that checks each
 * answer.
 */
final class RebalanceChaosTest {
  private SimStorage storage;
  private SimWorld world;
  private boolean running = true;
  private int writes;
  private final List<String> violations = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteIsLostAndNoOldTokenGetsIn(long seed, @TempDir Path folder) {
    storage = new SimStorage(seed, folder).up();
    world = storage.world;
    storage.raft.withMaxDelay(Duration.ofMillis(30));
    List<Owner> owners =
        IntStream.range(0, 24).mapToObj(i -> new Owner(Key.of("key-" + i))).toList();
    owners.forEach(Owner::takeOver);
    storage.start("storage-4");
    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < 4; i++) {
        storage.admin.move(pick(owners).key.position(), 1 + world.random().nextInt(4));
      }
      storage.admin.split(pick(owners).key.position());
      world.runFor(Duration.ofMillis(world.random().nextInt(600)));
      fault(pick(List.copyOf(storage.processes.keySet())));
    }
    storage.raft.withMaxDelay(Duration.ofMillis(2));
    world.runFor(Duration.ofSeconds(5));
    running = false;
    world.runFor(Duration.ofSeconds(20));
    storage.settle();

    assertThat(violations).isEmpty();
    assertThat(writes).isGreaterThan(1000);
    owners.forEach(owner -> assertThat(storage.read(owner.key)).isEqualTo(owner.expected));
  }

  private void fault(String node) {
    Duration length = Duration.ofMillis(world.random().nextInt(2500));
    switch (world.random().nextInt(5)) {
      case 0 -> {
        storage.crash(node);
        if (world.random().nextBoolean()) {
          storage.raft.wipe(node);
        }
        world.runFor(length);
        storage.start(node);
      }
      case 1 -> {
        storage.processes.get(node).pause();
        world.runFor(length);
        storage.processes.get(node).resume();
      }
      case 2 -> {
        storage.raft.isolate(node);
        world.runFor(length);
        storage.raft.reconnect(node);
      }
      case 3 -> {
        world.wires().hold(node, pick(List.copyOf(storage.processes.keySet())));
        world.runFor(length.multipliedBy(2));
        world.wires().heal();
      }
      default -> storage.admin.dropGuards(world.random().nextBoolean());
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  /** Writes, reads back, and now and then takes a new token and tries its old one. */
  private final class Owner {
    final Key key;
    Stored expected = Stored.ABSENT;
    private Token token = Token.NONE;
    private int sequence;

    Owner(Key key) {
      this.key = key;
    }

    void takeOver() {
      Token old = token;
      token = storage.nextToken();
      then(
          store -> store.install(Interval.at(key.position()), token, HOLDER),
          result -> {
            if (result instanceof InstallResult.Covered) {
              tryOld(old);
            } else {
              takeOver();
            }
          });
    }

    private void tryOld(Token old) {
      then(
          store -> store.write(key, Version.of(old, ++sequence), Bytes.utf8("stale")),
          result -> {
            check(!(result instanceof WriteResult.Applied), "an old token was admitted");
            read();
          });
    }

    private void write(Version version, @Nullable Bytes value) {
      Stored written = value == null ? Stored.ABSENT : new Stored(version, value);
      then(
          store -> store.write(key, version, value),
          result -> {
            switch (result) {
              case WriteResult.Applied _ -> {
                writes++;
                expected = written;
                read();
              }
              case WriteResult.Doubtful _ -> write(version, value);
              case WriteResult.Refused(WriteResult.Reason reason, _) -> {
                check(reason != WriteResult.Reason.NOT_INSTALLED, "a guard vanished");
                write(version, value);
              }
              case WriteResult.Fenced _ -> check(false, "the owner was fenced");
              case WriteResult.GuardsLost _ -> takeOver();
            }
          });
    }

    private void read() {
      then(
          store -> store.read(key),
          found -> {
            if (found == null) {
              read();
              return;
            }
            check(found.equals(expected), "read " + found + ", not " + expected);
            if (running && world.random().nextInt(10) == 0) {
              takeOver();
            } else if (running) {
              write(
                  Version.of(token, ++sequence),
                  world.random().nextInt(4) == 0 ? null : Bytes.utf8("value " + sequence));
            }
          });
    }

    private <T> void then(Function<Store, CompletableFuture<T>> call, Consumer<T> next) {
      world.after(
          Duration.ofMillis(1),
          () ->
              storage
                  .call(call)
                  .whenComplete((result, _) -> world.after(0, () -> next.accept(result))));
    }

    private void check(boolean holds, String violation) {
      if (!holds) {
        violations.add(key + ": " + violation);
      }
    }
  }
}
