package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The shipped rules and dashboard on a real Prometheus, through real faults. Only the time for
 * which a condition must hold is taken out, and the rates' windows are cut to seconds.
 */
final class AlertsIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final ObjectMapper JSON = new ObjectMapper();

  @AutoClose private final ReservedPorts ports = ReservedPorts.any(1);
  @TempDir Path folder;

  @Test
  void eachOutagePagesAndASoundClusterDoesNot() throws IOException {
    Installed.program("prometheus");
    ClusterSpec spec =
        ClusterSpec.defaults().withCount(Role.CONTROLLER, 1).withCount(Role.GATEWAY, 0);
    try (LocalCluster cluster = LocalCluster.temporary(spec)) {
      Process prometheus = startPrometheus(cluster);
      try {
        try (CheckedLoad _ = new CheckedLoad(cluster)) {
          awaitFiring(List.of("BackupOld")::equals);
          Cli.on(cluster).ok("backup", folder.resolve("backups"));
          awaitFiring(List::isEmpty);
          everyPanelHasData(cluster);

          cluster.node("storage-1").kill();
          awaitNewLeaders(cluster, "storage-1");
          awaitFiring(names ->
              names.containsAll(List.of("NodeDown", "GroupWithoutSpare"))
                  && !names.contains("GroupWithoutLeader"));
          cluster.node("storage-2").kill();
          awaitFiring(names ->
              names.contains("GroupWithoutLeader")
                  && (names.contains("WritesRefused") || names.contains("WritesInDoubt")));
          assertThat(Cli.on(cluster).run("status").out()).contains("has no leader");
          URI page = cluster.node("controller-1").http("/status.json");
          awaitWords(() -> Cli.on(cluster).run("status").out(), "has no leader", "writes: of ");
          awaitWords(() -> Web.get(page).body(), "has no leader", "writes: of ");
          cluster.up();
          awaitFiring(List::isEmpty);
        }
        LocalNode controller = cluster.node("controller-1");
        controller.kill();
        awaitFiring(names -> names.contains("NoLeadingController"));
        controller.wipe();
        controller.start();
        awaitFiring(names -> names.contains("AwaitingOperator"));
        awaitWords(() -> Cli.on(cluster).run("status").err(), "rangefence recover");
      } finally {
        prometheus.destroyForcibly().onExit().join();
      }
    }
  }

  /**
   * Waits until Prometheus has seen the end of the elections that a node's death caused. Their
   * alert would otherwise pass for that of the next fault.
   */
  private void awaitNewLeaders(LocalCluster cluster, String dead) {
    BooleanSupplier elected =
        () ->
            cluster.access().storage().overview().join().groups().stream()
                .allMatch(group -> group.leader() != null && !group.leader().equals(dead));
    assertThat(Waiting.until(PATIENCE, elected)).isTrue();
    String scrapedSince =
        "timestamp(rangefence_controller_groups_leaderless) > "
            + (Instant.now().getEpochSecond() + 1);
    assertThat(Waiting.until(PATIENCE, () -> !query(scrapedSince).isEmpty())).isTrue();
    String evaluatedSince = "timestamp(ALERTS) > " + (Instant.now().getEpochSecond() + 1);
    assertThat(Waiting.until(PATIENCE, () -> !query(evaluatedSince).isEmpty())).isTrue();
  }

  private static void awaitWords(Supplier<String> text, String... words) {
    assertThat(Waiting.until(PATIENCE, () -> Stream.of(words).allMatch(text.get()::contains)))
        .as(text)
        .isTrue();
  }

  private void everyPanelHasData(LocalCluster cluster) throws IOException {
    JsonNode dashboard = JSON.readTree(Cli.CHECKOUT.resolve("conf/dashboard.json").toFile());
    assertThat(dashboard.findValuesAsText("expr"))
        .isNotEmpty()
        .map(text -> text.replace("$cluster", cluster.name()).replace("$__rate_interval", "1m"))
        .allMatch(text -> Waiting.until(PATIENCE, () -> !query(text).isEmpty()));
    assertThat(cluster.nodes())
        .flatMap(node -> Web.get(node.http("/metrics")).body().lines().toList())
        .noneMatch(line -> line.matches("# HELP rangefence\\w+\\s*"));
  }

  private Process startPrometheus(LocalCluster cluster) throws IOException {
    Files.writeString(
        folder.resolve("alerts.yml"),
        Files.readString(Cli.CHECKOUT.resolve("conf/alerts.yml"))
            .replaceAll(" +for: .*\n", "")
            .replaceAll("\\[\\d+m]", "[5s]"));
    Files.writeString(
        folder.resolve("prometheus.yml"),
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: [alerts.yml]
        scrape_configs: [{job_name: rangefence, static_configs: [{targets: [%s]}]}]
        """
            .formatted(
                cluster.nodes().stream()
                    .map(node -> '"' + node.http("/").getAuthority() + '"')
                    .collect(joining(", "))));
    return new ProcessBuilder("prometheus", "--web.listen-address=127.0.0.1:" + ports.port(0))
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }

  /**
   * A cold cache misses, and the disk is whatever the machine has, so those two may fire or not.
   */
  private void awaitFiring(Predicate<List<String>> wanted) {
    String firing = "ALERTS{alertstate='firing', alertname!~'HitRateLow|DiskFilling'}";
    assertThat(
            Waiting.until(PATIENCE, () -> wanted.test(query(firing).findValuesAsText("alertname"))))
        .as(() -> "firing: " + query(firing))
        .isTrue();
  }

  /** Empty while Prometheus starts. */
  private JsonNode query(String text) {
    String address = "http://127.0.0.1:" + ports.port(0) + "/api/v1/query?query=";
    try {
      return JSON.readTree(Web.get(URI.create(address + URLEncoder.encode(text, UTF_8))).body())
          .at("/data/result");
    } catch (IOException | CompletionException notYet) {
      return JSON.missingNode();
    }
  }
}
