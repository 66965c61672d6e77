package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Unknown;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A grant stalls on its way to the owner, and its client gives up on it. A revocation is then
 * acknowledged. Whenever the grant arrives, the revocation stands.
 */
class WriteStoriesTest {
  private static final String OWNER = "cache-1";
  private static final Key ACL = Key.of("acl:alice");

  private final SimWorld world = new SimWorld(1);
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimCluster cluster;
  private RangefenceClient app;
  private RangefenceClient other;

  @BeforeEach
  void start() {
    Simulate.silenceLogs();
    SimCluster.Shape shape =
        new SimCluster.Shape(
            3,
            ControllerSettings.defaults().withRanges(6).withSharder(false),
            CacheSettings.defaults().withLoops(2).withMemoryBytes(16 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    world.runFor(ofSeconds(15));
    SimProcess operator = world.process("operator", Role.CLIENT);
    AdminClient admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    world.await(admin.move(ACL.position(), OWNER));
    app = client("app");
    other = client("other");
    world.await(app.putAsync(ACL, Bytes.utf8("viewer")));
    world.await(other.putAsync(ACL, Bytes.utf8("viewer")));
  }

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  private RangefenceClient client(String name) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    return RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
        .loop(process.loop())
        .network(process)
        .build();
  }

  private CompletableFuture<WriteOutcome> stalledGrant(String from, Duration timeout) {
    world.wires().holdAt(from, OWNER, Request.Write.class::isInstance);
    return app.write(ACL, Bytes.utf8("editor"), Condition.always(), timeout);
  }

  private void revoke(RangefenceClient client) {
    assertThat(world.await(client.write(ACL, Bytes.utf8("none"), Condition.always())))
        .isInstanceOf(Committed.class);
  }

  private long count(String server, Count count) {
    return cluster.cache(server).cache().count(count);
  }

  /** Also requires that the grant did reach the owner. */
  private void assertGrantArrivesInVain() {
    world.wires().heal();
    world.runFor(ofMillis(500));
    assertThat(count(OWNER, Count.REFUSED_WRITES)).isPositive();
    assertThat(world.await(other.getAsync(ACL)).value().toUtf8()).isEqualTo("none");
  }

  @Test
  void aGrantOnALinkThatWasReplacedDoesNotUndoTheRevocation() {
    assertThat(world.await(stalledGrant("app", ofSeconds(60)))).isInstanceOf(Unknown.class);
    revoke(app);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantThatTimedOutDoesNotUndoAnotherClientsRevocation() {
    assertThat(world.await(stalledGrant("app", ofMillis(100)))).isInstanceOf(Unknown.class);
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantWhoseLinkBreaksAtOnceIsUnknownOnlyWhenItHasExpired() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    world.runUntil(grant::isDone, ofSeconds(2));
    assertThat(grant.join()).isInstanceOf(Unknown.class);
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantThatItsCallerGaveUpOnDoesNotUndoTheRevocationThatTheCallbackSends() {
    CompletableFuture<String> grant = stalledGrant("app", ofSeconds(60)).thenApply(_ -> "done");
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    CompletableFuture<?> revocation =
        grant.exceptionallyCompose(
            _ -> app.putAsync(ACL, Bytes.utf8("none")).thenApply(_ -> "revoked"));
    grant.completeExceptionally(new TimeoutException());
    world.await(revocation);

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantWhoseCallerOnlyStoppedWaitingDoesNotUndoTheRevocationThatFollows() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofSeconds(60));
    world.runFor(ofMillis(10));
    world.wires().hangUp("app", OWNER);
    assertThatThrownBy(() -> grant.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    world.await(app.putAsync(ACL, Bytes.utf8("none")));

    assertGrantArrivesInVain();
  }

  @Test
  void aGrantExpiresThoughItsOwnersMonotonicClockStoodStill() {
    CompletableFuture<WriteOutcome> grant = stalledGrant("app", ofMillis(400));
    world.runFor(ofMillis(10));
    cluster.process(OWNER).suspend();
    assertThat(world.await(grant)).isInstanceOf(Unknown.class);
    cluster.process(OWNER).resume();
    revoke(other);

    assertGrantArrivesInVain();
  }

  @Test
  void writesGoOnWhenTheOwnersWallClockSteps() {
    for (int seconds : new int[] {3600, -7200}) {
      cluster.process(OWNER).clock().stepWall(ofSeconds(seconds));
      revoke(app);
    }
  }
}
