package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.bench.deploy.Peers;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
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
  void clientsInSeveralProcessesTakeTurnsWithAPeerThatHasTheSameCallers() {
    Installed.require(Peers.hasMemcached(), "memcached");

    JsonNode systems =
        bench(
                "revoke --json --no-pin --rate 300 --turns 2 --burst --ranges 64 --interface"
                    + " blocking --client-processes 2 --against memcached-alike"
                    + SMALL)
            .exits(0)
            .json()
            .path("systems");

    assertThat(systems.fieldNames()).toIterable().containsExactly("rangefence", "memcached-alike");
    assertThat(systems)
        .allSatisfy(system -> {
          assertThat(system.path("common_load_queries_per_second").asInt()).isEqualTo(300);
          assertThat(system.path("worst_second_query_p99_ms").asDouble())
              .isPositive()
              .isGreaterThanOrEqualTo(system.path("query_p99_ms").asDouble());
          assertThat(system.path("stale_reads").asInt(-1)).isZero();
          assertThat(system.path("errors").asInt(-1)).isZero();
        });
  }

  @Test
  void oneBusyClientIsTimedInEveryPhaseBesideThePeersWithRealFiles(@TempDir Path values)
      throws IOException {
    Installed.require(Peers.hasMemcached() && Peers.hasValkey(), "memcached and Valkey");
    Files.writeString(values.resolve("policy.json"), "{\"Effect\":\"Allow\"}".repeat(100));

    JsonNode systems =
        bench(
                "app-server --against memcached,valkey --tls --json --no-pin --servers 4 --ranges"
                    + " 64 --objects 1000 --rate 100 --turns 1 --turn 1s --warm-up 0s --cold-starts"
                    + " 1 --heap-mib 256 --values "
                    + values)
            .exits(0)
            .json()
            .path("systems");

    assertThat(systems.fieldNames())
        .toIterable()
        .containsExactly("rangefence", "memcached", "valkey", "valkey-tracking");
    assertThat(systems)
        .allSatisfy(system -> {
          for (String phase : List.of("", "spell_", "burst_", "cold_start_")) {
            assertThat(system.path(phase + "query_p99_ms").asDouble()).isPositive();
          }
          assertThat(system.path("queries_per_core_second").asDouble()).isPositive();
          assertThat(system.path("steal_percent").isNumber()).isTrue();
          double found =
              system.path("reads_per_second").asDouble()
                  * (1 - system.path("not_found_share").asDouble());
          assertThat(system.path("bytes_per_second").asDouble() / found)
              .isCloseTo(1800, withinPercentage(1));
        });
    assertThat(systems.at("/rangefence/torn_queries").asInt(-1)).isZero();
    assertThat(systems.at("/memcached/errors").asInt(-1)).isZero();
    assertThat(systems.at("/valkey/errors").asInt(-1)).isZero();
    assertThat(systems.at("/valkey-tracking/local_share").asDouble()).isPositive();
  }

  @Test
  void theScoreboardHasARowForEachWorkloadAndInterfaceWithTheWorstRatioFirst() {
    Installed.require(Peers.hasMemcached() && Peers.hasValkey(), "memcached and Valkey");

    JsonNode rows =
        bench(
                "scoreboard catalog tables --json --no-pin --interface gateway,linked --value-bytes"
                    + " 200 --objects 500 --rate 200 --duration 400ms --warm-up 1s --linked-servers"
                    + " 2 --ranges 64")
            .exits(0)
            .json()
            .path("rows");

    assertThat(rows)
        .map(row -> row.path("workload").asText() + " " + row.path("interface").asText())
        .containsExactlyInAnyOrder(
            "catalog gateway", "catalog linked", "tables gateway", "tables linked");
    assertThat(rows)
        .map(row -> row.path("query_p99_ratio").asDouble())
        .allMatch(ratio -> ratio > 0)
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(rows).allSatisfy(row -> assertThat(row.path("errors").asInt(-1)).isZero());
  }

  @Test
  void groupsComparesEveryAnswerOfEachSystem() {
    Installed.require(LocalPostgres.available(), "PostgreSQL");

    JsonNode rows =
        bench("groups --json --users 20 --tables 300 --runs 1 --duration 200ms --warm-up 1s")
            .exits(0)
            .json()
            .path("rows");

    assertThat(rows)
        .hasSize(10)
        .allSatisfy(row -> {
          assertThat(row.path("wrong_answers").asInt(-1)).isZero();
          assertThat(row.path("runs").path(0).path("p50_micros").asDouble()).isPositive();
        });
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
    assertThat(bench("app-server --against postgres").exits(2).err()).contains("--against takes");
    assertThat(bench("app-server --values /no/such/folder").exits(2).err())
        .contains("not a folder");
    assertThat(bench("scoreboard catalogue").exits(2).err()).contains("is not one of");
    assertThat(bench("catalog --server-threads 3").exits(2).err()).contains("a multiple of");
    assertThat(bench("catalog --hot-writes 6").exits(2).err()).contains("for the workload one-key");
    assertThat(bench("catalog --no-load").exits(2).err()).contains("--connect");
  }
}
