package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export is held at its first line by a full pipe, while the cluster changes. */
class ExportIT {
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(i -> Key.of("k" + i)).toList();
  private static final Bytes LARGE = Bytes.utf8("x".repeat(100_000));

  @Test
  void itIsOfOneInstantOrNotWhole() throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(SMALL.withCount(Role.STORAGE, 1))) {
      showsNoLaterChange(cluster);
      isNotWholeWithoutItsView(cluster, Role.STORAGE);
    }
  }

  @Test
  void onPostgresItIsOfOneInstantOrNotWhole(@TempDir Path folder) throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts port = ReservedPorts.any(1);
        LocalPostgres database = LocalPostgres.start(folder, port.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(SMALL.withStore(database.url()))) {
      showsNoLaterChange(cluster);
      isNotWholeWithoutItsView(cluster, Role.CACHE);
    }
  }

  private static void showsNoLaterChange(LocalCluster cluster) throws Exception {
    try (RangefenceClient client = cluster.newClient()) {
      putAll(client, "", LARGE);
      List<String> before = Cli.on(cluster).ok("export").out().lines().toList();

      Held held =
          exportAround(
              cluster,
              () -> {
                KEYS.forEach(key -> client.deleteAsync(key).join());
                putAll(client, "later ", LARGE);
              });

      assertThat(held.exit()).isZero();
      assertThat(held.lines().stream().map(String::hashCode))
          .hasSize(KEYS.size())
          .containsExactlyElementsOf(before.stream().map(String::hashCode).toList());
    }
  }

  private static void isNotWholeWithoutItsView(LocalCluster cluster, Role holder) throws Exception {
    Held held =
        exportAround(
            cluster,
            () -> {
              cluster.nodes(holder).forEach(LocalNode::kill);
              cluster.up();
            });

    assertThat(held.exit()).isEqualTo(3);
    Cli.on(cluster)
        .reading(String.join("\n", held.lines()).getBytes(UTF_8))
        .run("import")
        .fails(2, "cut short");
  }

  private static void putAll(RangefenceClient client, String prefix, Bytes value) {
    try (BulkWriter writer = BulkWriter.of(client)) {
      KEYS.forEach(key -> writer.put(Key.of(prefix + key.toUtf8()), value));
    }
  }

  private record Held(int exit, List<String> lines) {}

  private static Held exportAround(LocalCluster cluster, Runnable change) throws Exception {
    ProcessBuilder command = Cli.on(cluster).builder("export");
    // With more heap it would have read all the keys before it is held.
    command.environment().merge("RANGEFENCE_JAVA_OPTS", " -Xmx700m", String::concat);
    Process export = command.start();
    List<String> lines = new ArrayList<>();
    try (BufferedReader out = export.inputReader(UTF_8)) {
      lines.add(out.readLine());
      change.run();
      out.lines().forEach(lines::add);
    }
    return new Held(export.waitFor(), lines);
  }
}
