package dev.rangefence.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, health checks, alerts, and getting data in and out. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withTls()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.STORAGE, 1)
              .withCount(Role.CACHE, 2));

  private static final Pattern FAILED_WRITES =
      Pattern.compile(
          "^rangefence_cache_(refused|stalled|unknown)_writes_total(\\{.*})? [1-9]",
          Pattern.MULTILINE);

  private final Cli cli = Cli.on(CLUSTER);
  @TempDir private Path folder;

  @Test
  void everyAlertHasARunbookAndRestsOnMetricsThatExist() throws IOException {
    String alerts = Files.readString(Cli.CHECKOUT.resolve("conf/alerts.yml"));
    String manual = Files.readString(Cli.CHECKOUT.resolve("docs/operations.md"));
    String metrics =
        CLUSTER.nodes().stream().map(n -> Web.get(n.http("/metrics")).body()).collect(joining());

    assertThat(matches("alert: (\\w+)", alerts))
        .isNotEmpty()
        .isEqualTo(matches("### (\\w+)", manual));
    assertThat(metrics)
        .contains(matches("((?:rangefence|disk)_\\w+)", alerts))
        .contains(matches("`((?:node|cache|controller|storage|gateway)_\\w+)`", manual));
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }

  @Test
  @Order(1) // Before the imports, which may rightly have writes refused.
  void healthSaysWhatANodeLacks() {
    LocalNode cache = CLUSTER.node("cache-1");
    CLUSTER.nodes().forEach(OperationsIT::assertIsSound);

    CLUSTER.node("controller-1").kill();
    Waiting.sleep(Duration.ofSeconds(3)); // Its term is over, and storage renews its lease (L10).
    Waiting.until(Duration.ofSeconds(30), () -> Web.get(cache.http("/health")).statusCode() == 200);
    assertIsSound(cache);

    CLUSTER.node("storage-1").kill();
    Eventually.passes(() -> {
      var health = Web.get(cache.http("/health"));
      assertThat(health.statusCode()).isEqualTo(503);
      assertThat(health.body()).startsWith("unhealthy").contains("lease");
    });
    assertThat(Web.get(cache.http("/health/live")).statusCode()).isEqualTo(200);
    assertThat(cli.run("status", "--json").exits(1).json().findValuesAsText("state"))
        .contains("down", "unhealthy");

    CLUSTER.up();
    CLUSTER.nodes().forEach(LocalNode::awaitReady);
  }

  /**
   * If a write of the cluster's start failed, the node rightly says so for a minute. That is waited
   * out. Nothing else is.
   */
  private static void assertIsSound(LocalNode node) {
    assertThat(node.causes()).isEmpty();
    String metrics = Web.get(node.http("/metrics")).body();
    if (FAILED_WRITES.matcher(metrics).find()) {
      Waiting.until(Duration.ofSeconds(90), () -> node.problems().isEmpty());
    }
    assertThat(Web.get(node.http("/health")).body()).isEqualTo("up\n");
  }

  @Test
  void whatIsImportedIsExported() throws IOException {
    String lines =
        IntStream.range(0, 3000)
                .mapToObj(i -> "{\"key\": \"bulk:%d\", \"value\": \"%d\"}\n".formatted(i % 2000, i))
                .collect(joining())
            + "{\"key_base64\": \"YnVsazr/\", \"value_base64\": \"AP8=\"}\n"
            + "{\"key\": \"bulk:é\", \"value\": \"\"}\n";
    assertThat(
            cli.ok("import", "--overwrite", Files.writeString(folder.resolve("in.jsonl"), lines))
                .err())
        .contains("imported 2,002 of 3,002 keys")
        .containsPattern("confirmed 2,002 keys.*\\n$");

    Path exported = folder.resolve("out.jsonl");
    cli.ok("export", exported);
    assertThat(Files.readAllLines(exported))
        .hasSize(2002)
        .anyMatch(line -> line.startsWith("{\"key\":\"bulk:7\",\"value\":\"2007\","))
        .anyMatch(
            line -> line.startsWith("{\"key_base64\":\"YnVsazr/\",\"value_base64\":\"AP8=\","));

    cli.ok("delete", "bulk:é");
    cli.run("import", exported, "--overwrite").fails(1, "left out 1 of the lines");
    cli.run("get", "bulk:é").exits(1);
    Files.writeString(exported, Files.readString(exported).replaceAll(",\"version\":\"\\d+\"", ""));
    cli.ok("import", exported, "--overwrite", "--again");
    assertThat(cli.with("LC_ALL", "C").ok("get", "bulk:é").out()).isEmpty();

    Path cut = Files.write(folder.resolve("cut.jsonl"), Files.readAllLines(exported).subList(0, 9));
    cli.run("import", cut).fails(2, "cut short", "Nothing was written");
    cli.reading(Files.readAllBytes(cut)).run("import").fails(2, "cut short");
    cli.ok("import", cut, "--partial", "--overwrite", "--again");

    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      Files.copy(exported, out);
    }
    assertThat(cli.reading(zipped.toByteArray()).ok("import", "--overwrite", "--again").err())
        .contains("2,002 keys");
    byte[] torn = Arrays.copyOf(zipped.toByteArray(), zipped.size() - 1);
    cli.run("import", Files.write(folder.resolve("cut.gz"), torn)).fails(2, "cut short");
  }

  @Test
  void aFileWithABadLineIsNotImportedAtAll() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("bad.jsonl"),
            "{\"key\": \"first\", \"value\": \"v\"}\n{\"key\": \"second\"}\n");
    cli.run("import", file).fails(2, "line 2", "\"value\"");
    try (RangefenceClient client = CLUSTER.newClient()) {
      assertThat(client.get(Key.of("first")).found()).isFalse();
    }
  }
}
