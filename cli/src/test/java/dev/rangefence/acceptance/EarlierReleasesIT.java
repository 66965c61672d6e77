package dev.rangefence.acceptance;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the clusters, databases and backups that each release wrote before its nodes were killed.
 * {@code tools/keep-release} made them, and each has that release's own export of its keys.
 */
class EarlierReleasesIT {
  private static final Path RELEASES = Cli.CHECKOUT.resolve("cli/src/test/releases");
  private static final String SUFFIX = ".tar.xz";
  private static final String[] EXACTLY = {"key", "key_base64", "value", "value_base64", "version"};
  private static final String[] BY_VALUE = {"key", "key_base64", "value", "value_base64"};

  @TempDir private Path folder;

  static List<String> releases() throws IOException {
    try (Stream<Path> files = Files.list(RELEASES)) {
      return files.map(it -> it.getFileName().toString().replace(SUFFIX, "")).sorted().toList();
    }
  }

  @AfterEach
  void stopNodes() {
    if (LocalCluster.existsIn(folder.resolve("cluster"))) {
      cli().ok("cluster", "down");
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void storageNodesOpenWhole(String release) throws IOException {
    unpack(release, "storage-nodes");

    cli().ok("cluster", "up");

    assertThatItIsWholeAndGoesOn();
    cli().ok("backup", folder.resolve("backup"));
    cli().ok("restore", folder.resolve("backup"), "--check");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void postgresOpensWholeWithItsFrontedTable(String release) throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    unpack(release, "postgresql");
    String store = requireNonNull(LocalCluster.open(folder.resolve("cluster")).spec().storeUrl());
    int port = URI.create(store.substring("jdbc:".length())).getPort();
    try (LocalPostgres postgres = LocalPostgres.start(folder.resolve("pg"), port, List.of())) {
      run(postgres, Files.readAllBytes(folder.resolve("store.sql")), "-1", "postgres");
      if (Files.exists(folder.resolve("fronted.sql"))) {
        postgres.sql("create role owner login");
        postgres.sql("create database app owner owner");
        run(postgres, Files.readAllBytes(folder.resolve("fronted.sql")), "app");
        cli().ok("cluster", "up");
        assertThatTheTableIsReadBeforeAndAfterSetup(postgres);
      } else {
        cli().ok("cluster", "up");
      }

      assertThatItIsWholeAndGoesOn();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aBackupIsRestoredWhole(String release) throws IOException {
    unpack(release, "storage-nodes");
    ClusterSpec small =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.CACHE, 1)
            .withCount(Role.GATEWAY, 0);
    try (LocalCluster cluster = LocalCluster.temporaryClosed(small)) {
      if (release.equals("0.1.0")) { // It had only exports.
        Cli.on(cluster).ok("import", folder.resolve("export.jsonl"), "--partial");
      } else {
        Cli.on(cluster).ok("restore", folder.resolve("backup"));
      }

      assertThatItHasTheKeys(Cli.on(cluster), BY_VALUE);
    }
  }

  private void assertThatTheTableIsReadBeforeAndAfterSetup(LocalPostgres postgres)
      throws IOException {
    assertThat(cli().ok("get", "sql/acl/1").out()).contains("9007199254740993");
    postgres.runClient("psql", "-c", "update grants set grantee = 22", "app");
    assertThat(cli().ok("get", "sql/acl/1").out()).contains("22");

    run(postgres, Cli.rangefence().ok("front", "setup", "--role", "owner").bytes(), "app");

    assertThat(cli().ok("get", "sql/acl/1").out()).isEqualTo("[{\"grantee\":\"22\"}]");
    postgres.runClient("psql", "-c", "delete from grants", "app");
    cli().run("get", "sql/acl/1").exits(1);
  }

  private void assertThatItIsWholeAndGoesOn() throws IOException {
    assertThatItHasTheKeys(cli(), EXACTLY);
    String version = cli().ok("get", "key-3", "--json").json().get("version").asText();
    cli().ok("finish-upgrade");

    String later = cli().ok("put", "key-3", "fourth", "--if-version", version).out().strip();

    assertThat(Long.parseLong(later)).isGreaterThan(Long.parseLong(version));
    assertThat(cli().ok("get", "key-3").out()).isEqualTo("fourth");
  }

  private void assertThatItHasTheKeys(Cli cli, String[] fields) throws IOException {
    cli.ok("export", folder.resolve("now.jsonl"));
    assertThat(rowsIn("now.jsonl", fields))
        .hasSizeGreaterThan(600)
        .hasSameElementsAs(rowsIn("export.jsonl", fields));
  }

  private Set<ObjectNode> rowsIn(String export, String[] fields) throws IOException {
    return new ObjectMapper()
            .readerFor(ObjectNode.class)
            .<ObjectNode>readValues(Files.readAllBytes(folder.resolve(export)))
            .readAll()
            .stream()
            .filter(row -> !row.path("key").asText().equals(Fronted.PRIMARY.toUtf8()))
            .map(row -> row.retain(fields))
            .collect(toSet());
  }

  private void run(LocalPostgres postgres, byte[] sql, String... arguments) throws IOException {
    Files.write(folder.resolve("pg/script.sql"), sql);
    Stream<String> usual = Stream.of("-v", "ON_ERROR_STOP=1", "-f", "script.sql");
    postgres.runClient("psql", Stream.concat(usual, Stream.of(arguments)).toArray(String[]::new));
  }

  private void unpack(String release, String store) {
    Installed.program("xz");
    Path archive = RELEASES.resolve(release + SUFFIX);
    Cli.of("tar").ok("-xJf", archive, "-C", folder, "--strip-components=1", store);
  }

  private Cli cli() {
    return Cli.rangefence().with("RANGEFENCE_DIR", folder.resolve("cluster"));
  }
}
