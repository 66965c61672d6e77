package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.RefusedException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** One cluster on PostgreSQL, through what the database's administrator may do to it. */
@Timeout(300)
final class PostgresIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String REMEDY = "rangefence accept-loss";
  private static final String AWAY = "the database does not answer";
  private static final Key DOOR = Key.of("{house}door");
  private static final Bytes GRANTED = Bytes.utf8("granted");
  private static final Bytes REVOKED = Bytes.utf8("revoked");

  @TempDir Path folder;

  @AutoClose private final ReservedPorts ports = ReservedPorts.any(2);
  private LocalPostgres database;
  private LocalCluster cluster;
  private RangefenceClient client;

  @Test
  void publishingFailingOverAndRestoring() throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    database = start("first", 0, "synchronous_standby_names='*'");
    try {
      database.backUpTo(folder.resolve("second"), true);
      LocalPostgres standby = start("second", 1, database.asPrimary());
      String both =
          database.url().replace("/postgres?", ",127.0.0.1:" + ports.port(1) + "/postgres?");
      ClusterSpec spec =
          ClusterSpec.defaults()
              .withStore(both)
              .withPlainWrites("*")
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.CACHE, 2)
              .withSetting(Role.CONTROLLER, "sharder", "off");
      try (LocalCluster started = LocalCluster.temporary(spec);
          RangefenceClient remote = started.newClient()) {
        cluster = started;
        client = remote;
        aPublicationBreaksNothing();
        anErrorOfTheDatabaseReachesEveryKindOfClient();
        aFailOverUnderLoadNeedsOnlyItsAdoption(standby);
        aRestartEndsNoTenure();
        aRestoreStopsHitsUntilTheLossIsAccepted();
        theControllersRememberWhatWasAcknowledged();
      }
    } finally {
      database.close();
    }
  }

  private void aPublicationBreaksNothing() throws Exception {
    database.sql("create publication p for all tables");
    Key other = Key.of("{house}window");
    client.commit(new Batch().put(DOOR, REVOKED).put(other, REVOKED));
    client.commit(new Batch().put(DOOR, GRANTED).delete(other));
    assertThat(client.list(Prefix.of("{house}")).keys()).containsExactly(DOOR);
  }

  private void anErrorOfTheDatabaseReachesEveryKindOfClient() {
    database.sql("alter table rangefence.objects add constraint polite check (value <> 'rude')");
    assertThatThrownBy(() -> client.put(DOOR, Bytes.utf8("rude")))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("constraint \"polite\"");
    Cli.on(cluster).run("put", "key", "rude").fails(3, "constraint \"polite\"");
    Address gateway = cluster.addresses(Role.GATEWAY).getFirst();
    try (Jedis redis = new Jedis(gateway.host(), gateway.port())) {
      assertThatThrownBy(() -> redis.set("key", "rude"))
          .hasMessageStartingWith("REFUSED")
          .hasMessageContaining("constraint \"polite\"");
    }
  }

  private void aFailOverUnderLoadNeedsOnlyItsAdoption(LocalPostgres standby) {
    Token before = token();
    try (CheckedLoad load = new CheckedLoad(cluster)) {
      database.close();
      database = standby;
      database.promote();
      String host = "127.0.0.1:" + standby.port();
      await(
          "status says what to run",
          () -> Cli.on(cluster).run("status").out().contains("rangefence adopt " + host));
      Cli.on(cluster).run("adopt", "db9").fails(3, host);
      Cli.on(cluster).ok("adopt", host);
      Cli.on(cluster).ok("adopt", host);
      assertThat(load.timeUntilEveryKeyIsWritten()).isLessThan(PATIENCE);
      load.stop();
      load.readEveryKey(client);
      load.assertNoWrongAnswer();
    }
    assertThat(write(GRANTED).token()).isGreaterThan(before);
  }

  private void aRestartEndsNoTenure() {
    await("every range is settled", () -> cluster.admin().status().join().unsettledRanges() == 0);
    Token before = token();
    database.close();
    for (var node : cluster.nodes(Role.CONTROLLER, Role.CACHE)) {
      await(node + " names the database", () -> node.problems().toString().contains(AWAY));
    }
    assertThat(Cli.on(cluster).run("status").out()).contains(AWAY);
    database = start("second", 1);
    assertThat(write(GRANTED).token()).isEqualTo(before);
    database.sql("vacuum full");
    assertThat(write(GRANTED).token()).isEqualTo(before);
  }

  private void aRestoreStopsHitsUntilTheLossIsAccepted() throws Exception {
    database.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "dump", "postgres");
    Version lost = write(REVOKED);
    long local = client.stats().local();
    await("the client holds a lease", () -> shows(REVOKED) && client.stats().local() > local);

    database.runClient("pg_restore", "--clean", "-d", "postgres", "dump");

    String host = "127.0.0.1:" + database.port();
    await(
        "status names both steps",
        () ->
            Cli.on(cluster)
                .run("status")
                .out()
                .matches("(?s).*adopt " + host + ".*" + REMEDY + ".*"));
    Cli.on(cluster).run("adopt", host).fails(3, "lacks acknowledged", REMEDY);
    await("reads name the remedy", () -> readFailure().contains(REMEDY));
    for (var node : cluster.nodes(Role.CONTROLLER, Role.CACHE)) {
      await(node + " names the remedy", () -> node.problems().toString().contains(REMEDY));
    }
    Cli.on(cluster).run("put", "key", "value").fails(3, "lacks acknowledged", REMEDY);

    for (String answer : List.of("", "no\n")) {
      Cli.Result asked = Cli.on(cluster).reading(answer.getBytes(UTF_8)).run("accept-loss");
      asked.fails(3, "nothing was changed");
      assertThat(asked.out()).containsPattern("commits: at least [1-9]").contains("revoked");
      assertThat(readFailure()).contains(REMEDY);
    }
    assertThat(Cli.on(cluster).reading("yes\n".getBytes(UTF_8)).ok("accept-loss").out())
        .contains("gave up");
    await("reads go on", () -> readFailure().isEmpty());
    assertThat(client.get(DOOR).value()).isEqualTo(GRANTED);
    assertThat(write(GRANTED)).isGreaterThan(lost);
    assertThat(Cli.on(cluster).ok("accept-loss").out()).contains("lacks nothing");
  }

  /** Nothing is accepted here: the database that has the commits comes back. */
  private void theControllersRememberWhatWasAcknowledged() throws Exception {
    database.backUpTo(folder.resolve("backup"), false);
    write(REVOKED);
    cluster.down();
    database.close();
    database = start("backup", 1);

    assertThatThrownBy(cluster::up)
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining(REMEDY);
    database.close();
    database = start("second", 1);
    await("reads go on", () -> readFailure().isEmpty());
    assertThat(client.get(DOOR).value()).isEqualTo(REVOKED);
  }

  private LocalPostgres start(String name, int port, String... settings) {
    return LocalPostgres.start(folder.resolve(name), ports.port(port), List.of(), settings);
  }

  private Token token() {
    return cluster.admin().locate(DOOR.position()).join().token();
  }

  private Version write(Bytes value) {
    WriteOutcome outcome = client.write(DOOR, value, Condition.always(), PATIENCE).join();
    assertThat(outcome).isInstanceOf(WriteOutcome.Committed.class);
    return ((WriteOutcome.Committed) outcome).version();
  }

  private boolean shows(Bytes value) {
    return client.getAsync(DOOR).join().value().equals(value);
  }

  private String readFailure() {
    try {
      client.get(DOOR);
      return "";
    } catch (ReadException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static void await(String what, BooleanSupplier condition) {
    assertThat(Waiting.until(PATIENCE, condition)).as(what).isTrue();
  }
}
