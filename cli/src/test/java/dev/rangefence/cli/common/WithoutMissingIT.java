package dev.rangefence.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.acceptance.Cli;
import dev.rangefence.acceptance.Eventually;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageOverview;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a lower limit on time is checked, which no slow machine can miss. */
class WithoutMissingIT {
  @Test
  void noCommandGivesUpAGroupInUnderTenSeconds(@TempDir Path folder) {
    try (LocalCluster cluster =
        LocalCluster.temporary(
            ClusterSpec.defaults()
                .withCount(Role.CONTROLLER, 1)
                .withCount(Role.STORAGE, 1)
                .withCount(Role.CACHE, 1)
                .withCount(Role.GATEWAY, 0))) {
      cluster.nodes(Role.STORAGE).forEach(LocalNode::kill);
      assertThat(Waiting.until(Duration.ofMinutes(1), () -> hasNoLeader(cluster))).isTrue();

      CompletableFuture<Duration> backup =
          CompletableFuture.supplyAsync(() -> timeOf(cluster, "backup", folder.resolve("backups")));
      Duration export = timeOf(cluster, "export", folder.resolve("keys"));

      assertThat(backup.join()).as("backup").isGreaterThan(Duration.ofSeconds(10));
      assertThat(export).as("export").isGreaterThan(Duration.ofSeconds(10));
    }
  }

  /** The export waits at its full pipe, a few pages in, while the last group loses its majority. */
  @Test
  void anExportFailsIfAGroupIsLostWhileItRunsAndTheNextLeavesItOut(@TempDir Path folder)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.temporary(
                ClusterSpec.defaults()
                    .withCount(Role.CONTROLLER, 1)
                    .withCount(Role.STORAGE, 5)
                    .withCount(Role.CACHE, 1)
                    .withCount(Role.GATEWAY, 0));
        RangefenceClient client = cluster.newClient()) {
      List<Key> keys = IntStream.range(0, 300).mapToObj(i -> Key.of("k" + i)).toList();
      byte[] value = new byte[80_000];
      new Random(1).nextBytes(value);
      keys.forEach(key -> Eventually.passes(() -> client.put(key, Bytes.copyOf(value))));
      StorageOverview before = cluster.access().storage().overview().join();
      List<String> doomed = membersAt(before, Interval.ALL.last()).subList(0, 2);

      Path log = folder.resolve("log");
      Process export =
          Cli.on(cluster)
              .builder("export", "--without-missing", "--timeout", "10s")
              .redirectError(log.toFile())
              .start();
      try (BufferedReader out = export.inputReader()) {
        assertThat(out.readLine()).contains("begin");
        membersAt(before, Interval.ALL.last()).forEach(name -> cluster.node(name).kill());
        cluster.node(membersAt(before, Interval.ALL.last()).getLast()).start();
        assertThat(out.lines().filter(line -> line.contains("\"export\":")).count()).isZero();
      }
      assertThat(export.waitFor()).as(Files.readString(log)).isEqualTo(3);

      Cli.Result next = Cli.on(cluster).ok("export", "--without-missing");
      assertThat(next.err()).contains("the export lacks");
      List<String> lines = next.out().lines().toList();
      List<Key> exported = new ArrayList<>();
      ObjectMapper json = new ObjectMapper();
      for (String line : lines) {
        exported.add(Key.of(json.readTree(line).get("key").asText()));
      }
      assertThat(exported)
          .doesNotHaveDuplicates()
          .containsAll(
              keys.stream()
                  .filter(key -> !membersAt(before, key.position()).containsAll(doomed))
                  .toList());
    }
  }

  private static List<String> membersAt(StorageOverview overview, long position) {
    return overview.locate(position).flatMap(overview::groupOf).orElseThrow().members();
  }

  private static boolean hasNoLeader(LocalCluster cluster) {
    StorageOverview overview = cluster.access().storage().overview().join();
    return overview.leaderless().size() == overview.groups().size();
  }

  private static Duration timeOf(LocalCluster cluster, String command, Path place) {
    long startNanos = System.nanoTime();
    Cli.on(cluster).run(command, place, "--without-missing", "--timeout", "1ms").fails(3, "leader");
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
