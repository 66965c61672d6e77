package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Batch;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Role;
import dev.rangefence.decoder.Decoder;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The blocking client, at its limits, and the example, against a real cluster. */
class JavaClientIT {
  private static LocalCluster cluster;
  private static RangefenceClient client;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.temporary(ClusterSpec.defaults().withCount(Role.GATEWAY, 0));
    client = cluster.newClient();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void theLargestKeyAndValueAndTheEmptyOnesSurvive() throws Exception {
    byte[] largest = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(largest);
    Key longest = Key.of("k".repeat(Limits.MAX_KEY_BYTES));
    client.put(longest, Bytes.wrap(largest));
    client.put(Key.of(""), Bytes.EMPTY);

    assertThat(client.getAll(List.of(longest, Key.of(""), longest)))
        .map(Versioned::value)
        .containsExactly(Bytes.wrap(largest), Bytes.EMPTY, Bytes.wrap(largest));
  }

  @Test
  void eachConditionHoldsOrConflicts() throws Exception {
    Key key = Key.of("conditional");
    Bytes value = Bytes.utf8("v");

    assertThatThrownBy(() -> client.put(key, value, Condition.ifPresent()))
        .isInstanceOf(ConflictException.class);
    Version first = client.put(key, value, Condition.ifAbsent());
    Version second = client.put(key, value, Condition.ifVersion(first));
    assertThatThrownBy(() -> client.delete(key, Condition.ifVersion(first)))
        .isInstanceOfSatisfying(
            ConflictException.class, conflict -> assertThat(conflict.current()).isEqualTo(second));
    assertThat(client.delete(key, Condition.ifPresent())).isGreaterThan(second);
    assertThat(client.get(key).found()).isFalse();
  }

  @Test
  void aReadOfTheMostKeysAndAScanFindThemAll() {
    List<Key> keys =
        IntStream.range(0, Limits.MAX_KEYS_PER_READ).mapToObj(i -> Key.of("many-" + i)).toList();
    keys.stream()
        .map(key -> client.putAsync(key, key.bytes()))
        .toList()
        .forEach(CompletableFuture::join);
    List<Key> scanned = new ArrayList<>();
    Key after = null;
    do {
      Page page = client.scan(after).join();
      page.items().forEach(item -> scanned.add(item.key()));
      after = page.resumeAfter();
    } while (after != null);

    assertThat(client.getAll(keys))
        .map(Versioned::value)
        .isEqualTo(keys.stream().map(Key::bytes).toList());
    assertThat(scanned).containsAll(keys).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void oneSnapshotListsAndReadsAHundredThousandKeys() throws Exception {
    List<ListCursor> folders = new ArrayList<>();
    for (int folder = 0; folder < 100; folder++) {
      String prefix = "{realm" + folder % 10 + "}/" + folder + "/";
      Batch batch = new Batch();
      IntStream.range(0, 1000).forEach(i -> batch.put(Key.of(prefix + i), Bytes.utf8(prefix + i)));
      client.commit(batch);
      folders.add(ListCursor.of(Prefix.of(prefix)).withValues());
    }

    List<Listing> pages = client.listAllAsync(folders, Duration.ofMinutes(1)).join();

    assertThat(pages)
        .hasSize(100)
        .allSatisfy(page ->
            assertThat(page.values())
                .map(Versioned::value)
                .hasSize(1000)
                .isEqualTo(page.keys().stream().map(Key::bytes).toList()));
  }

  @Test
  void aDecoderGivesOneObjectForEachVersionByEveryKindOfRead() throws Exception {
    Key key = Key.of("decoded");
    Decoder<String> texts = Decoder.of(client, Bytes::toUtf8, 1 << 20);
    for (String text : List.of("one", "two")) {
      client.put(key, Bytes.utf8(text));
      String first = texts.get(key).orElseThrow();
      List<Optional<String>> later = new ArrayList<>(texts.getAll(List.of(key)));
      later.add(client.snapshot(view -> texts.get(view, key)));
      later.addAll(client.snapshot(view -> texts.getAll(view, List.of(key))));

      assertThat(first).isEqualTo(text);
      assertThat(later).hasSize(3).allSatisfy(each -> assertThat(each).containsSame(first));
    }
    client.delete(key);
    assertThat(texts.get(key)).isEmpty();
  }

  @Test
  void aClientOfAnotherClusterIsToldSo() {
    try (RangefenceClient stranger =
        RangefenceClient.builder(cluster.addresses(Role.CACHE)).cluster("other").build()) {
      assertThatThrownBy(() -> stranger.get(Key.of("any")))
          .hasMessageContaining("belongs to cluster")
          .isInstanceOfSatisfying(
              ReadException.class, denied -> assertThat(denied.reason()).isEqualTo(Reason.DENIED));
    }
  }

  @Test
  void theExampleRunsWithTheClientsOwnJarsAlone() throws Exception {
    assertThat(runExample("java-client", "Permissions"))
        .contains("grant: done", "allowed 1000 times", "allowed: false", "the record has changed");
  }

  @Test
  void theCatalogExampleRacesItselfAndFindsNoAnomaly() throws Exception {
    assertThat(runExample("catalog", "Races").lines().filter(line -> line.contains(" times in ")))
        .hasSize(8)
        .allMatch(line -> line.startsWith("0 times"));
  }

  @Test
  void theMetricsExampleShowsOutcomesAndLatenciesToPrometheus() throws Exception {
    String count = "rangefence_client_calls_total";

    assertThat(runExample("metrics", "Monitored", "io/micrometer", "io/prometheus").lines())
        .contains(
            count + "{kind=\"write\",outcome=\"ok\",reason=\"none\"} 1.0",
            count + "{kind=\"write\",outcome=\"conflict\",reason=\"none\"} 1.0",
            count + "{kind=\"write\",outcome=\"refused\",reason=\"too_large\"} 1.0",
            count + "{kind=\"write\",outcome=\"unknown\",reason=\"timeout\"} 0.0",
            count + "{kind=\"read\",outcome=\"ok\",reason=\"none\"} 100.0")
        .anyMatch(line -> line.startsWith("rangefence_client_latency_seconds_bucket"))
        .anyMatch(line -> line.startsWith("rangefence_client_keys_total{how=\"local\"}"));
  }

  private static String runExample(String folder, String main, String... libraries)
      throws Exception {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry ->
                Stream.of(libraries).anyMatch(entry::contains)
                    || entry.matches(
                        ".*/(wire|client)/target/(classes|[^/]*[0-9].jar)|.*/(io/netty|hash4j|lz4-java|jspecify)/.*"))
            .collect(joining(File.pathSeparator));
    Process example =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + classPath,
                "--source=17",
                "../examples/" + folder + "/src/main/java/example/" + main + ".java",
                cluster.addresses(Role.CACHE).getFirst().toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(example.getInputStream().readAllBytes(), UTF_8);
    assertThat(example.waitFor()).as(output).isZero();
    return output;
  }
}
