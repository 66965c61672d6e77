package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.client.Batch;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The names, fields and exit codes that scripts rely on. */
class CommandLineIT {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withFaults());

  private final Cli cli = Cli.on(CLUSTER);

  @Test
  void keysAreWrittenReadAndDeleted() {
    cli.run("get", "colour").fails(1, "not found");
    String absence = cli.run("get", "colour", "--json").exits(1).json().get("version").asText();
    cli.run("put", "colour", "red", "--if-version", 0).fails(2, "--if-absent");
    String version = cli.ok("put", "colour", "red", "--if-version", absence).out().strip();
    cli.run("put", "colour", "green", "--if-absent").fails(1, "version " + version);
    assertThat(cli.ok("get", "colour").out()).isEqualTo("red");
    assertThat(cli.ok("get", "colour", "--json").json().get("version").asText()).isEqualTo(version);

    cli.ok("put", "colour", "@blue", "--if-version", version, "--timeout", "20s");
    cli.run("delete", "colour", "--if-version", version).fails(1, "conflict");
    assertThat(cli.ok("get", "colour").out()).isEqualTo("@blue");
    cli.ok("delete", "colour");
    cli.run("get", "colour").exits(1);
    cli.run("put", "colour", "late", "--if-version", absence).fails(1, "no value, and version -");
    cli.ok("put", "colour", "new", "--if-absent");
  }

  @Test
  void aBatchAppliesWholeOrNotAtAll(@TempDir Path folder) throws IOException {
    String version =
        cli.reading("{\"key\": \"{b}/2\", \"value\": \"two\"}".getBytes(UTF_8))
            .ok("batch", "--if-empty", "{b}/", "--put", "{b}/1", "-1", "--put-lines", "-")
            .out()
            .strip();
    Path listed = Files.write(folder.resolve("listed"), cli.ok("list", "{b}/", "--json").bytes());

    cli.run("batch", "--delete", "{b}/1", "--if-absent", "{b}/2").fails(1, "conflict", "{b}/2");
    cli.run("batch", "--if-version", "{b}/3", 0).fails(2, "--if-absent");
    cli.run("batch", "--delete", "{b}/1", "--delete", "{c}/1").fails(3, "same {tag}");
    cli.run("batch", "--delete", "{b}/1", "--put", "{b}/1", "v").fails(2, "twice");
    cli.run("batch", "--if-unchanged", "{b}/1", listed).fails(2, "--json");
    cli.ok("batch", "--if-unchanged", "{b}/", listed, "--delete", "{b}/2");
    cli.run("batch", "--if-unchanged", "{b}/", listed, "--delete", "{b}/1").fails(1, "conflict");

    String both = cli.ok("get-all", "{b}/1", "{b}/2").out();
    String absence = both.replaceAll("(?s).*\"absence\":\"(-\\d+)\".*", "$1");
    assertThat(both.lines())
        .containsExactly(
            "{\"key\":\"{b}/1\",\"value\":\"-1\",\"version\":\"" + version + "\"}",
            "{\"key\":\"{b}/2\",\"version\":\"0\",\"absence\":\"" + absence + "\"}");
    cli.ok("delete", "{b}/2");
    cli.run("put", "{b}/2", "late", "--if-version", absence).fails(1, "conflict");
    cli.run("batch", "--if-version", "{b}/2", absence).fails(1, "conflict");
  }

  @Test
  void aLongListingComesInOrderWithOneKeyOnEachLine() throws WriteException {
    List<String> keys = IntStream.range(10_000, 22_000).mapToObj(i -> "{l}/é" + i).toList();
    try (RangefenceClient client = CLUSTER.newClient()) {
      for (int from = 0; from < keys.size(); from += 1000) {
        Batch batch = new Batch();
        keys.subList(from, from + 1000).forEach(key -> batch.put(Key.of(key), Bytes.EMPTY));
        client.commit(batch);
      }
      client.put(Key.of("{l}/a\nb"), Bytes.EMPTY);
    }

    assertThat(cli.ok("list", "{l}/", "--after", "{l}/b").out().lines()).isEqualTo(keys);
    assertThat(cli.ok("list", "{l}/", "--limit", 2).out()).isEqualTo("{l}/a\\x0ab\n{l}/é10000\n");
    assertThat(cli.ok("list", "{l}/none", "--json").out()).isEqualTo("[]\n");
    cli.run("list", "untagged/").fails(2, "{tag}");
  }

  @Test
  void valuesOfUpTo16MibPassUnchanged(@TempDir Path folder) throws IOException {
    byte[] largest = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(largest);
    cli.ok(
        "put", "blob", "--file", Files.write(folder.resolve("blob"), largest), "--timeout", "60s");

    cli.reading(new byte[largest.length + 1]).run("put", "blob", "-").fails(3, "16 MiB");
    cli.run("put", "k".repeat(Limits.MAX_KEY_BYTES + 1), "v").fails(3, "limit");
    cli.run("put", "blob").fails(2, "no value");
    assertThat(cli.ok("get", "blob", "--timeout", "60s").bytes()).isEqualTo(largest);

    cli.reading("piped\n".getBytes(UTF_8)).ok("put", "blob");
    assertThat(cli.ok("get", "blob").out()).isEqualTo("piped\n");
  }

  @Test
  void aMoveRaisesTheTokenAndIsCounted() {
    JsonNode before = cli.ok("locate", "mover", "--json").json();
    long moves = cli.ok("status", "--json").json().get("moves").asLong();
    String other = before.get("owner").asText().equals("cache-1") ? "cache-2" : "cache-1";

    cli.ok("move", "mover", "--to", other);

    JsonNode after = cli.ok("locate", "mover", "--json").json();
    assertThat(after.get("token").asLong()).isGreaterThan(before.get("token").asLong());
    assertThat(cli.ok("status", "--json").json().get("moves").asLong()).isGreaterThan(moves);
    cli.run("move", "mover", "--to", "cache-9").fails(3, "cache-9");
    assertThat(cli.ok("churn", "--moves-per-minute", 600, "--for", "1s").out())
        .matches("[1-9]\\d* moves, 0 failed.*\\R");
  }

  @Test
  void rangesAndTabletsSplitOnCommand() {
    cli.ok("sharder", "off");
    JsonNode before = cli.ok("locate", "splitter", "--json").json();
    cli.ok("tablet", "split", "splitter");
    cli.ok("range", "split", "splitter");

    JsonNode after = cli.ok("locate", "splitter", "--json").json();
    assertThat(after.get("tablet")).isNotEqualTo(before.get("tablet"));
    assertThat(after.get("range")).isNotEqualTo(before.get("range"));
    assertThat(cli.ok("range", "list", "--json").json().findValues("range"))
        .contains(after.get("range"));
    assertThat(cli.ok("range", "merge", "--at", after.get("range").asText()).out().strip())
        .isEqualTo(before.get("range").asText());
    cli.ok("sharder", "on");
  }

  @Test
  void aDrainedServerOwnsNothing() {
    cli.ok("drain", "cache-3");
    assertThat(statusOf("cache-3").get("state").asText()).isEqualTo("drained");
    assertThat(cli.ok("range", "list").out()).doesNotContain("cache-3");
    cli.ok("undrain", "cache-3");
    cli.run("drain", "storage-1").fails(3, "add a node first");
  }

  @Test
  void anyNodeLeadsToTheCluster() {
    cli.ok("put", "way-in", "found");
    for (String node : new String[] {"controller-2", "storage-1", "cache-3"}) {
      Object address = CLUSTER.node(node).address();
      assertThat(Cli.rangefence().ok("--connect", address, "get", "way-in").out())
          .isEqualTo("found");
      JsonNode status = Cli.rangefence().ok("status", "--json", "--connect", address).json();
      assertThat(status.findValuesAsText("name")).hasSize(9).contains("controller-1", "storage-3");
      assertThat(status.get("tablets").asInt()).isPositive();
    }
  }

  @Test
  void statusFollowsFaultsOnProcesses() {
    assertThat(statusOf("gateway-1").get("pid").asLong())
        .isEqualTo(CLUSTER.node("gateway-1").pid().orElseThrow());
    cli.ok("fault", "pause", "gateway-1");
    assertThat(statusOf("gateway-1").get("state").asText()).isEqualTo("paused");
    cli.ok("fault", "resume", "gateway-1");
    cli.ok("fault", "kill", "gateway-1");
    assertThat(statusOf("gateway-1").get("state").asText()).isEqualTo("down");
    cli.ok("fault", "start", "gateway-1");
    CLUSTER.node("gateway-1").awaitReady();
    cli.run("fault", "kill", "gateway-7").fails(2, "gateway-7");
  }

  @Test
  void aWriteThatStallsEndsAsUnknown() {
    cli.ok("put", "stalled", "old");
    cli.ok("fault", "hold", "cache", "storage");
    try {
      cli.run("put", "stalled", "new", "--timeout", "3s").fails(4, "unknown");
    } finally {
      cli.ok("fault", "heal");
    }
    cli.run("fault", "cut", "cache-1", "nobody").fails(2, "nobody");
    CLUSTER.up();
  }

  @Test
  void writesResumeAfterStorageLosesItsGuards() {
    long token = cli.ok("locate", "guarded", "--json").json().get("token").asLong();
    cli.ok("fault", "drop-guards");
    assertThat(
            Waiting.until(Duration.ofSeconds(30), () -> cli.run("put", "guarded", "v").exit() == 0))
        .isTrue();
    assertThat(cli.ok("locate", "guarded", "--json").json().get("token").asLong())
        .isGreaterThan(token);
  }

  private JsonNode statusOf(String name) {
    return cli.ok("status", "--json")
        .json()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asText().equals(name))
        .findAny()
        .orElseThrow();
  }
}
