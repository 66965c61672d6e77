package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real primary and its synchronous standby: what the standby lacks is never shown (H5). */
@Timeout(120)
class StandbyTest {
  private static final String SYNCHRONOUS = "synchronous_standby_names='*'";
  private static final String WAITING = " from pg_stat_activity where wait_event = 'SyncRep'";
  private static final String PUT = "{t}put";
  private static final String DELETED = "{t}deleted";

  @TempDir Path folder;

  private LocalPostgres primary;
  private LocalPostgres standby;
  private Node writer;
  private Node reader;

  @BeforeEach
  void writeThreeKeys() throws IOException {
    primary = Servers.start(folder.resolve("primary"), SYNCHRONOUS);
    primary.backUpTo(folder.resolve("standby"), true);
    standby = Servers.start(folder.resolve("standby"), primary.asPrimary());
    String both =
        primary.url().replace("/postgres?", ",127.0.0.1:" + standby.port() + "/postgres?");
    writer = new Node(both);
    reader = new Node(both);
    writer.install(TOKEN);
    for (String key : List.of("settled", PUT, DELETED)) {
      assertThat(writer.write(key, 1, "old")).isEqualTo(APPLIED);
      assertThat(reader.read(key)).isEqualTo("old");
    }
  }

  @AfterEach
  void stop() {
    Servers.close(writer, reader, primary, standby);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "pg_cancel_backend", "pg_terminate_backend"})
  void aCommitThatBecomesVisibleWithoutTheStandbyIsShownOnlyOnceTheStandbyHasIt(String how) {
    commitWithoutTheStandby(how);
    assertThat(reader.read("settled")).isEqualTo("old");

    List<CompletableFuture<?>> reads = new ArrayList<>();
    reads.add(reader.start(s -> s.list(Key.of("{t}d"), null, 10)));
    reads.add(reader.start(s -> s.scan(Cursor.over(Interval.ALL))));
    reads.add(reader.start(s -> s.scanKeys(Cursor.over(Interval.ALL))));
    for (Key key : List.of(Key.of(PUT), Key.of(DELETED))) {
      reads.add(reader.start(s -> s.read(key)));
      reads.add(reader.start(s -> s.versions(List.of(key))));
    }
    assertThat(writer.write(PUT, 2, "new")).as("a resend").isEqualTo(new WriteResult.Doubtful());
    for (CompletableFuture<?> read : reads) {
      assertThatThrownBy(read::join).hasCauseInstanceOf(StoreUnavailable.class);
    }

    standby = restart(standby, "standby", primary.asPrimary());
    Servers.await(() -> APPLIED.equals(writer.write(PUT, 2, "new")));
    assertThat(reader.read(PUT)).isEqualTo("new");
    assertThat(reader.read(DELETED)).isNull();
  }

  @Test
  void theStandbyHasAllThatWasAcknowledgedOrShownAndStartsANewLineage() {
    Instance before = reader.instance();
    commitWithoutTheStandby("restart");
    assertThat(reader.instance().lineage()).isEqualTo(before.lineage());
    assertThatThrownBy(() -> reader.read(PUT)).hasCauseInstanceOf(StoreUnavailable.class);
    CommitLevel acknowledged = writer.store.gate().level().max(reader.store.gate().level());

    primary.close();
    standby = restart(standby, "standby");
    standby.promote();

    Instance after = reader.instance();
    assertThat(after.objection(acknowledged)).isNull();
    assertThat(after.lineage()).isNotEqualTo(before.lineage());
    assertThatThrownBy(() -> reader.read("settled")).hasCauseInstanceOf(StoreUnavailable.class);
    reader.admit();
    assertThat(reader.read(PUT)).isEqualTo("old");
    assertThat(reader.read(DELETED)).isEqualTo("old");
  }

  /** Leaves a put and a delete visible on the primary, though the standby has neither. */
  private void commitWithoutTheStandby(String how) {
    standby.close();
    CompletableFuture<WriteResult> put = writer.startWrite(PUT, 2, "new");
    Servers.await(() -> primary.sql("select count(*)" + WAITING).equals("1"));
    CompletableFuture<WriteResult> delete = writer.startWrite(DELETED, 2, null);
    Servers.await(() -> primary.sql("select count(*)" + WAITING).equals("2"));
    assertThat(reader.read(PUT)).isEqualTo("old");
    if (how.equals("restart")) {
      primary = restart(primary, "primary", SYNCHRONOUS);
    } else {
      primary.sql("select count(" + how + "(pid))" + WAITING);
    }
    assertThat(List.of(put.join(), delete.join())).containsOnly(new WriteResult.Doubtful());
    String visible = "select count(*) from rangefence.objects where version & 255 = 2";
    Servers.await(() -> primary.sql(visible).equals("2"));
    writer.admit();
    reader.admit();
  }

  private LocalPostgres restart(LocalPostgres server, String name, String... settings) {
    server.close();
    return LocalPostgres.start(folder.resolve(name), server.port(), List.of(), settings);
  }
}
