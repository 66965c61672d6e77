package dev.rangefence.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens {@code format-1.sql}, a dump of the schema that release 0.1.0 made and wrote. */
@Timeout(120)
class MigrationTest {
  private static final String ALL_OF_FORMAT_1 =
      """
      select concat(
        (select array_agg((pos, key, version, value) order by pos, key) from rangefence.objects
          where version > 1),
        (select array_agg((low, high, token, lost) order by low) from rangefence.guards),
        (select (cluster, highest_token) from rangefence.meta))
      """;

  @TempDir static Path folder;
  private static LocalPostgres server;

  private String cluster;
  private String contents;

  @BeforeAll
  static void startServer() throws IOException {
    server = Servers.start(folder.resolve("postgres"));
  }

  @AfterAll
  static void stopServer() {
    Servers.close(server);
  }

  @BeforeEach
  void loadFormat1() throws IOException {
    server.sql("drop publication if exists p; drop schema if exists rangefence cascade");
    try (InputStream dump = getClass().getResourceAsStream("format-1.sql")) {
      server.sql(new String(dump.readAllBytes(), UTF_8));
    }
    cluster = server.sql("select cluster from rangefence.meta where format = 1");
    contents = server.sql(ALL_OF_FORMAT_1);
  }

  @Test
  void nodesThatStartAtOnceMigrateItOnceAndLoseNothing() throws Exception {
    server.sql("create publication p for all tables");
    int nodes = 8;
    CyclicBarrier together = new CyclicBarrier(nodes);
    Callable<ClusterId> start =
        () -> {
          together.await();
          try (Node node = new Node(server.url(), cluster)) {
            assertThat(node.read("grant")).isEqualTo("yes");
            return node.storage.clusterId().join();
          }
        };

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<ClusterId>> ids = threads.invokeAll(Collections.nCopies(nodes, start));
      assertThat(ids).map(Future::get).containsOnly(ids.getFirst().get());
    }
    assertThat(server.sql(ALL_OF_FORMAT_1)).isEqualTo(contents);
  }

  @Test
  void oldRecordsAreListedAndOldGuardsAndTombstonesStillFence() {
    try (Node node = new Node(server.url(), cluster)) {
      assertThat(node.read("empty")).isEmpty();
      assertThat(node.<KeyPage>await(s -> s.list(Key.of("{shop}/"), null, 10)).entries())
          .extracting(entry -> entry.key().toUtf8())
          .containsExactly("{shop}/a", "{shop}/b", "{shop}/" + "x".repeat(2100));
      Key deleted = Key.of("{shop}/c");
      Token guard = node.await(s -> s.read(Key.of("{shop}/a"))).version().token();
      Bytes back = Bytes.utf8("back");

      assertThat(node.<WriteResult>await(s -> s.write(deleted, Version.of(guard, 1), back)))
          .isEqualTo(new WriteResult.Fenced(guard));
      assertThat(node.<WriteResult>await(s -> s.write(deleted, Version.of(guard, 99), back)))
          .isEqualTo(Node.APPLIED);
    }
  }

  @Test
  void theResultIsWhatANewClusterGetsAndHasNothingForOldNodesToCall() throws IOException {
    new Node(server.url(), cluster).close();
    List<String> migrated = definitions();
    server.sql("drop schema rangefence cascade");
    new Node(server.url(), cluster).close();

    assertThat(migrated).isEqualTo(definitions()).noneMatch(line -> line.contains("on_primary"));
  }

  @Test
  void aMigrationThatFailsOrIsNotOursToMakeChangesNothing() throws IOException {
    server.sql("create table rangefence.keys_by_tail ()"); // In the way of its last step.
    List<String> before = definitions();

    assertThatThrownBy(() -> new Node(server.url(), "beta")).hasMessageContaining("belong to");
    assertThatThrownBy(() -> new Node(server.url(), cluster)).hasMessageContaining("keys_by_tail");

    assertThat(definitions()).isEqualTo(before);
    assertThat(server.sql(ALL_OF_FORMAT_1)).isEqualTo(contents);
  }

  @Test
  void anOldDumpThatIsRestoredUnderARunningNodeIsMigratedAndFoundLacking() throws IOException {
    try (Node node = new Node(server.url(), cluster)) {
      node.install(new Token(1000));

      loadFormat1();

      assertThat(node.look().objection(node.store.gate().level())).contains("accept-loss");
      assertThat(server.sql(ALL_OF_FORMAT_1)).isEqualTo(contents);
    }
  }

  /** It cannot drop the schema, so the schema's comment and all newer objects stay. */
  @Test
  void whatACleanRestoreLeavesDoesNotVouchForAPartOfTheDump() throws IOException {
    server.runClient("pg_dump", "--clean", "--inserts", "-f", "dump", "postgres");
    Path dump = folder.resolve("postgres/dump");
    String grant = HexFormat.of().formatHex("grant".getBytes(UTF_8));
    Files.writeString(dump, Files.readString(dump).replace(grant, "damaged"));
    try (Node node = new Node(server.url(), cluster)) {
      server.runClient("psql", "-q", "-f", "dump", "postgres");

      assertThat(node.look().objection(CommitLevel.NONE)).contains("in one transaction");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the dump drops the tables, and stops at a schema with routines it does not know",
      withExceptions = UncheckedIOException.class)
  void aCleanRestoreThatStopsAtErrorsLoadsIt() {
    server.runClient("pg_dump", "-Fc", "-f", "dump", "postgres");
    new Node(server.url(), cluster).close();

    server.runClient("pg_restore", "--clean", "--exit-on-error", "-d", "postgres", "dump");

    assertThat(server.sql(ALL_OF_FORMAT_1)).isEqualTo(contents);
  }

  @Test
  void anOldDumpThatWasRestoredWithoutItsRowsIsNotMigrated() {
    server.runClient("pg_dump", "-Fc", "--exclude-table-data=*.objects", "-f", "dump", "postgres");
    server.runClient("pg_restore", "--clean", "-d", "postgres", "dump");

    assertThatThrownBy(() -> new Node(server.url(), cluster)).hasMessageContaining("without rows");
  }

  /** Newer versions of pg_dump put a random key in lines that start with a backslash. */
  private static List<String> definitions() throws IOException {
    server.runClient("pg_dump", "--schema-only", "-f", "schema.sql", "postgres");
    return Files.readAllLines(folder.resolve("postgres/schema.sql")).stream()
        .filter(line -> !line.startsWith("\\"))
        .toList();
  }
}
