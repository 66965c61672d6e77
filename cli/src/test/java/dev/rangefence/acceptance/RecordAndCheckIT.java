package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two recorders that know nothing of each other's clocks, as on two machines. */
class RecordAndCheckIT {
  private final Cli cli = Cli.rangefence();

  @Test
  void historiesPassTogetherAndOneAloneDoesNot(@TempDir Path folder) {
    Path first = folder.resolve("first.gz");
    Path second = folder.resolve("second.gz");
    try (LocalCluster cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withCount(Role.GATEWAY, 0))) {
      CompletableFuture<Void> other = CompletableFuture.runAsync(() -> record(cluster, second));
      record(cluster, first);
      other.join();
    }

    JsonNode together = cli.ok("verify", "check", first, second, "--json", "--out", folder).json();
    assertThat(together.get("ok").asBoolean()).isTrue();
    assertThat(together.at("/figures/operations_on_all_machines").asLong()).isGreaterThan(10_000);

    // By itself, a history is full of values that nobody wrote.
    assertThat(cli.run("verify", "check", first, "--out", folder).exits(1).out())
        .contains("FAILED  promise 2");
  }

  @Test
  void anUnknownScenarioIsAUsageErrorThatNamesTheRealOnes() {
    cli.run("verify", "mayhem").fails(2, "stalled-write", "chaos");
  }

  private void record(LocalCluster cluster, Path file) {
    cli.ok(
        "verify",
        "record",
        file,
        "--connect",
        cluster.node("controller-1").address(),
        "--run",
        "trial",
        "--for",
        "10s");
  }
}
