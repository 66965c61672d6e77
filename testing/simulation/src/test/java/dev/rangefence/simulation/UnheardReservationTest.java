package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.Controller;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No server has the database, and one does not hear that tables are fronted (F11). */
public final class UnheardReservationTest {
  private static final Key ROW = Key.of("sql/t/1");

  @ParameterizedTest
  @ValueSource(strings = {"cut off", "never reserved"})
  void aServerSaysNotFoundOnlyIfItIgnoresTheReservationKey(String story) throws IOException {
    Mutant ignores = new Mutant("cache.keys.Shards", "exists", Mutant::returnFalse);

    assertThat(failureOf(story)).isNull();
    assertThat(ignores.failureOf(UnheardReservationTest.class, story)).isEqualTo("found: false");
  }

  @Test
  void aRecoveryDoesNotForgetTheTables() throws IOException {
    assertThat(failureOf("recovered")).isNull();
  }

  /** Gives null if a read of a fronted key is refused for want of the database. */
  public static @Nullable String failureOf(String story) throws IOException {
    Simulate.silenceLogs();
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      SimCluster cluster = new SimCluster(new SimWorld(1), disk.getPath("/raft"), new Tally());
      try {
        String outcome = play(cluster, story);
        return outcome.contains("lacks --front") ? null : outcome;
      } finally {
        cluster.close();
      }
    }
  }

  private static String play(SimCluster cluster, String story) {
    SimWorld world = cluster.world;
    SimProcess operator = world.process("operator", Role.CLIENT);
    AdminClient admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    world.runFor(Duration.ofSeconds(10));
    RangefenceClient reader = Traffic.client(cluster, "reader");
    assertThat(world.await(reader.getAsync(ROW)).found()).isFalse();
    if (story.equals("cut off")) {
      cluster.controllers.forEach(name -> world.wires().hold(name, "cache-1"));
      cluster.controllers.forEach(name -> world.wires().hold("cache-1", name));
      cluster.caches.stream().skip(1).forEach(name -> world.wires().hold(name, "reader"));
      world.runFor(Duration.ofSeconds(20));
    }
    world.await(Traffic.client(cluster, "command").putAsync(Fronted.RESERVATION, Bytes.EMPTY));
    if (!story.equals("never reserved")) {
      world.await(admin.reserveFronted());
    }
    if (story.equals("recovered")) {
      cluster.caches.forEach(cluster::kill);
      cluster.controllers.forEach(cluster::kill);
      cluster.raft.group(Controller.GROUP).rollBack(0);
      cluster.controllers.forEach(cluster::start);
      world.await(admin.recover());
      cluster.caches.forEach(cluster::start);
      world.runFor(Duration.ofSeconds(20));
    }
    return world.await(
        reader
            .getAsync(ROW)
            .thenApply(answer -> "found: " + answer.found())
            .exceptionally(Throwable::toString));
  }
}
