package dev.rangefence.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageOverview;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
