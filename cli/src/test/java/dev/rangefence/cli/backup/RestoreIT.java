package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is lost and rebuilt, while its daily backup stays on the schedule. */
@Timeout(300)
final class RestoreIT {
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1);
  private static final Key DOOR = Key.of("door");
  private static final Bytes GRANTED = Bytes.utf8("granted before the loss");

  @TempDir Path path;

  @Test
  void noBackupHidesTheGoodOneAndNoWriteOutlivesTheRestore() throws Exception {
    try (LocalCluster lost = LocalCluster.temporary(SMALL)) {
      Cli.on(lost).ok("put", "door", GRANTED.toUtf8());
      Cli.on(lost).ok("backup", path);
    }
    try (LocalCluster rebuilt = LocalCluster.temporary(SMALL.withFaults());
        RangefenceClient client = rebuilt.newClient()) {
      Cli cli = Cli.on(rebuilt);
      cli.run("backup", path).fails(3, "another cluster's");
      client.put(DOOR, GRANTED); // As a restore that stopped would leave it.
      cli.run("backup", path).fails(3, "another cluster's");
      client.delete(DOOR);

      restoreWhileItsFirstAttemptStaysInTheNetwork(rebuilt);
      assertThat(client.get(DOOR).value()).isEqualTo(GRANTED);
      client.delete(DOOR);
      rebuilt.faults().heal();
      assertThat(Waiting.until(Duration.ofSeconds(2), () -> client.getAsync(DOOR).join().found()))
          .as("the revoked grant returns")
          .isFalse();

      assertThat(cli.ok("backup", path).out()).contains("backup 2: 0 keys");
      cli.run("restore", path).fails(3, "has no keys", "--number 1");
      Cli.rangefence().run("restore", path, "--check").fails(1, "has no keys");
      cli.ok("restore", path, "--number", 2);
    }
  }

  private void restoreWhileItsFirstAttemptStaysInTheNetwork(LocalCluster cluster) {
    Rule hold = Rule.hold("client", "cache");
    cluster.faults().addAt(GRANTED, hold);
    CompletableFuture<Cli.Result> restore =
        CompletableFuture.supplyAsync(() -> Cli.on(cluster).ok("restore", path));
    assertThat(Waiting.until(Duration.ofMinutes(1), () -> cluster.faults().rules().contains(hold)))
        .as("the write is caught")
        .isTrue();
    cluster.faults().strand(hold);
    assertThat(restore.join().out()).contains("restored backup 1: 1 keys");
  }
}
