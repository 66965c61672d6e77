package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.bench.deploy.Peers;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark works end to end. How fast anything is, is not asserted. */
class BenchIT {
  private static final String SMALL = " --objects 500 --clients 4 --duration 2s --warm-up 1s";

  private static Cli.Result bench(String arguments) {
    return Cli.rangefence().run((Object[]) ("bench " + arguments).split(" ", -1));
  }

  @Test
  void itReportsEachSystemInTheFieldsThatScriptsRelyOn() {
    String peers = Peers.hasMemcached() ? " --against memcached" : "";

    JsonNode systems =
        bench("catalog --json --no-pin --runs 1 --rate 300" + SMALL + peers)
            .exits(0)
            .json()
            .path("systems");

    assertThat(systems)
        .hasSize(Peers.hasMemcached() ? 2 : 1)
        .allSatisfy(system -> {
          assertThat(system.path("queries_per_core_second").asDouble()).isPositive();
          assertThat(system.path("query_p99_ms").asDouble()).isPositive();
          assertThat(system.path("stale_reads").asInt(-1)).isZero();
          assertThat(system.path("errors").asInt(-1)).isZero();
        });
    assertThat(systems.path("rangefence").path("moves_per_minute").asDouble()).isPositive();
  }

  @Test
  void generatorsShareOneLoadedClusterAndTheirResultsAddUp(@TempDir Path folder) {
    try (LocalCluster cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withCount(Role.GATEWAY, 0))) {
      String common =
          "contended --seed 7 --connect " + cluster.addresses(Role.CACHE).getFirst() + SMALL;
      bench(common + " --load-only").exits(0);

      List<CompletableFuture<Cli.Result>> generators =
          Stream.of(1, 2)
              .map(i ->
                  common
                      + " --no-load --rate 200 --then 50 --generator "
                      + i
                      + "/2 --out "
                      + folder.resolve("part-" + i))
              .map(arguments ->
                  CompletableFuture.supplyAsync(() -> bench(arguments), Thread::startVirtualThread))
              .toList();
      generators.forEach(generator -> generator.join().exits(0));
      assertThat(
              bench(common + " --no-load --rate 200 --start-at 2020-01-01T00:00:00Z")
                  .exits(2)
                  .err())
          .contains("passed before this generator was ready");
    }

    JsonNode steps =
        bench("merge --json " + folder.resolve("part-1") + " " + folder.resolve("part-2"))
            .exits(0)
            .json()
            .path("systems");

    JsonNode sum = steps.path("rangefence");
    assertThat(steps.at("/rangefence step 2/common_load_queries_per_second").asInt())
        .isEqualTo(100);
    assertThat(sum.path("common_load_queries_per_second").asInt()).isEqualTo(400);
    assertThat(sum.path("writes_per_second").asDouble()).isPositive();
    assertThat(sum.path("stale_reads").asInt(-1)).isZero();
    assertThat(sum.path("errors").asInt(-1)).isZero();
  }

  @Test
  void aWrongWorkloadOrOptionIsRefusedBeforeAnythingStarts() {
    assertThat(bench("catalogue").exits(2).err()).contains("neither a trace file nor");
    assertThat(bench("catalog --runs 0").exits(2).err()).contains("at least 1");
    assertThat(bench("catalog --no-load").exits(2).err()).contains("--connect");
  }
}
