package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.copies.Board;
import dev.rangefence.client.copies.Board.Sublease;
import dev.rangefence.client.copies.Sublessor;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A gateway sublets on its board (U1) what a repeater has sublet to it (R10). So a write has three
 * holders to get past, and hears only from the first.
 */
class BoardUnderARepeaterTest {
  private static final Key KEY = Key.of("acl");
  private static final String STALE = "a stale read";
  private static final int RECALLED = 1;
  private static final int EXTENDED = 2;

  enum Trouble {
    NONE,
    REPEATER_CUT_FROM_OWNER,
    REPEATERS_LINK_BROKEN,
    REPEATER_FROZEN,
    REPEATER_KILLED,
    GATEWAY_CUT_FROM_REPEATER,
    GATEWAY_FROZEN,
    OWNER_KILLED,
    KEY_MOVED_TO_REPEATER
  }

  private final SimWorld world = new SimWorld(1);
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimCluster cluster;
  private AdminClient admin;
  private SimProcess gateway;
  private RangefenceClient writer;
  private Sublessor sublessor;
  private Versioned answer;
  private String owner;
  private String repeater;

  // What a reader of the board knows (U2).
  private Sublease sublease;
  private long untilMillis;
  private boolean ended;

  @BeforeEach
  void subletARepeatersSublease() {
    Simulate.silenceLogs();
    cluster =
        new SimCluster(
            world,
            disk.getPath("/raft"),
            new Tally(),
            new SimCluster.Shape(
                4,
                ControllerSettings.defaults().withRanges(8).withSharder(false),
                CacheSettings.defaults().withLoops(1).withMemoryBytes(16 << 20)));
    world.runFor(ofSeconds(10));
    admin = Traffic.spreadRanges(cluster);
    writer = clientIn(cluster.newProcess("writer", Role.CLIENT));
    gateway = cluster.newProcess("gateway", Role.CLIENT);
    RangefenceClient client = clientIn(gateway);
    sublessor =
        new Sublessor(new Board(this::follow), List.of((Sublessor.Holder) client), gateway.clock());
    world.await(writer.putAsync(KEY, Bytes.utf8("granted")));
    owner = theServer(cache -> cache.owns(KEY));
    SimCache owning = cluster.cache(owner);
    owning.process().loop().every(ofMillis(100), () -> CrowdedSpells.report(owning, KEY));
    world.runFor(ofMillis(200));
    for (int read = 0; read < 100; read++) {
      answer = world.await(client.getAsync(KEY));
    }
    repeater = theServer(cache -> cache.cache().count(Count.REPEATED_READS) > 0);
    assertThat(cluster.cache(repeater).cache().count(Count.LEASES_GRANTED)).isPositive();
    sublease = sublessor.ofKey(KEY, answer, 1000);
    untilMillis = sublease.untilMonotonicMillis();
    gateway.loop().every(ofMillis(100), () -> sublessor.ofKey(KEY, answer, 1000));
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
    disk.close();
  }

  private RangefenceClient clientIn(SimProcess process) {
    RangefenceClient client =
        RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
            .loop(process.loop())
            .network(process)
            .writeTimeout(ofSeconds(30))
            .build();
    world.await(client.ready());
    return client;
  }

  private String theServer(Predicate<SimCache> which) {
    return cluster.caches.stream()
        .filter(name -> which.test(cluster.cache(name)))
        .findAny()
        .orElseThrow();
  }

  private void follow(int offset, byte[] bytes) {
    if (sublease == null) {
      return;
    }
    ByteBuffer notice = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long subject = notice.getLong(8);
    switch (notice.getInt(32)) {
      case RECALLED -> ended |= subject == sublease.ticket();
      case EXTENDED -> untilMillis = subject == sublease.term() ? notice.getLong(16) : untilMillis;
      default -> ended = true;
    }
  }

  private boolean readerUsesItsCopy() {
    return !ended && Board.monotonicMillis(gateway.clock().nanos()) < untilMillis;
  }

  @ParameterizedTest
  @EnumSource
  void theReadersCopyIsOutOfUseForGoodBeforeAWriteIsConfirmed(Trouble trouble) {
    world.runFor(ofSeconds(3));
    assertThat(readerUsesItsCopy()).as("after six terms").isTrue();

    cause(trouble);
    CompletableFuture<Boolean> usedAtTheCommit =
        writer.putAsync(KEY, Bytes.utf8("revoked")).thenApply(_ -> readerUsesItsCopy());
    assertThat(world.await(usedAtTheCommit)).as(STALE).isFalse();

    world.wires().heal();
    cluster.process(repeater).resume();
    gateway.resume();
    for (int step = 0; step < 2000; step++) {
      world.runFor(ofMillis(1));
      assertThat(readerUsesItsCopy()).isFalse();
    }
  }

  /** What a {@link Mutant} runs. */
  public static final class Replay {
    private Replay() {}

    public static String failureOf(String trouble) throws IOException {
      BoardUnderARepeaterTest test = new BoardUnderARepeaterTest();
      test.subletARepeatersSublease();
      Throwable failure =
          catchThrowable(() ->
              test.theReadersCopyIsOutOfUseForGoodBeforeAWriteIsConfirmed(
                  Trouble.valueOf(trouble)));
      test.close();
      return String.valueOf(failure);
    }
  }

  @Test
  void withARepeaterThatAcknowledgesAheadOfItsGatewayTheReaderIsStale() {
    Mutant mutant = new Mutant("cache.crowds.OwnerLink", "await", CodeBuilder::return_);

    assertThat(mutant.failureOf(Replay.class, Trouble.GATEWAY_FROZEN.name())).contains(STALE);
  }

  private void cause(Trouble trouble) {
    switch (trouble) {
      case NONE -> {}
      case REPEATER_CUT_FROM_OWNER -> world.wires().hold(owner, repeater);
      case REPEATERS_LINK_BROKEN -> world.wires().reset(owner, repeater);
      case REPEATER_FROZEN -> cluster.process(repeater).pause();
      case REPEATER_KILLED -> cluster.kill(repeater);
      case GATEWAY_CUT_FROM_REPEATER -> world.wires().hold(repeater, "gateway");
      case GATEWAY_FROZEN -> gateway.pause();
      case OWNER_KILLED -> {
        cluster.kill(owner);
        world.runFor(ofMillis(100));
      }
      case KEY_MOVED_TO_REPEATER -> world.await(admin.move(KEY.position(), repeater));
    }
  }
}
