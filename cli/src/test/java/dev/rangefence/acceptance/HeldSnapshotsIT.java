package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/**
 * The story of {@link SnapshotsIT}, in a held order. A read is told that Ada is in the group. Every
 * question about the secret stays in the network until she is out and the secret is shared.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class HeldSnapshotsIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int SETUPS = 5;
  private static final Key ADA = SnapshotsIT.ADA;
  private static final Key SECRET = SnapshotsIT.SECRET;
  private static final List<Key> BOTH = List.of(ADA, SECRET);
  private static final List<Boolean> TORN = List.of(true, true);
  private static final Bytes YES = Bytes.utf8("yes");

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.temporary(SnapshotsIT.SPEC.withCount(Role.CACHE, 2));

  @AutoClose private final RangefenceClient writer = client("writer", Copies.NONE);

  @BeforeAll
  void separateTheKeys() {
    cluster.admin().setSharder(false).join();
    SnapshotsIT.give(cluster, SECRET, "cache-1");
    SnapshotsIT.give(cluster, ADA, "cache-2");
  }

  @Test
  void twoGetsAreTorn() {
    Function<RangefenceClient, List<Boolean>> twoGets =
        reader -> {
          CompletableFuture<Versioned> ada = reader.getAsync(ADA);
          Versioned secret = reader.get(SECRET);
          return SnapshotsIT.found(List.of(ada.join(), secret));
        };

    assertThat(across(Copies.NONE, twoGets)).isEqualTo(TORN);
    assertThat(across(Copies.BOTH, twoGets)).as("with a leased copy").isEqualTo(TORN);
  }

  @Test
  void getAllIsNotTorn() {
    assertWhole(reader -> SnapshotsIT.found(reader.getAll(BOTH)));
  }

  @Test
  void aReadInPlaceIsNotTorn() {
    assertWhole(SnapshotsIT::inPlace);
  }

  @Test
  void aReadInStepsIsNotTorn() {
    assertWhole(reader ->
        reader.snapshot(view -> SnapshotsIT.found(List.of(view.get(ADA), view.get(SECRET)))));
  }

  private void assertWhole(Function<RangefenceClient, List<Boolean>> read) {
    assertThat(across(Copies.NONE, read)).hasSize(2).isNotEqualTo(TORN);
    assertThat(across(Copies.BOTH, read)).as("with a leased copy").hasSize(2).isNotEqualTo(TORN);
  }

  private List<Boolean> across(Copies copies, Function<RangefenceClient, List<Boolean>> read) {
    return Stream.generate(() -> tryAcross(copies, read))
        .limit(SETUPS)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow();
  }

  /** Yields nothing unless the read is known to have been told of Ada before the writes. */
  private Optional<List<Boolean>> tryAcross(
      Copies copies, Function<RangefenceClient, List<Boolean>> read) {
    writer.deleteAsync(SECRET).join();
    writer.putAsync(ADA, YES).join();
    try (RangefenceClient reader = client("reader", copies)) {
      reader.getAll(BOTH);
      assertThat(copies == Copies.NONE || Waiting.until(PATIENCE, () -> leasesAda(reader)))
          .isTrue();
      if (reader.stats().throughBackup() > 0) {
        return Optional.empty(); // The owner's late answer could pass for that of the next read.
      }
      long answersBefore = answersAboutAda(reader);
      Rule toBackup = Rule.hold("reader", "cache-2");
      cluster.faults().add(Rule.hold("reader", "cache-1"));
      cluster.faults().addAt(Bytes.utf8(SECRET.toUtf8()), toBackup);

      CompletableFuture<List<Boolean>> seen =
          CompletableFuture.supplyAsync(() -> read.apply(reader), Thread.ofPlatform()::start);
      if (!Waiting.until(PATIENCE, () -> answersAboutAda(reader) > answersBefore)) {
        return Optional.empty();
      }
      writer.deleteAsync(ADA).join();
      writer.putAsync(SECRET, YES).join();
      assertThat(seen).as("the read spans both writes").isNotDone();
      cluster.faults().heal();
      return Optional.of(seen.join());
    } finally {
      cluster.faults().heal();
    }
  }

  private static boolean leasesAda(RangefenceClient reader) {
    long before = reader.stats().local();
    reader.get(ADA);
    return reader.stats().local() > before;
  }

  private long answersAboutAda(RangefenceClient reader) {
    ClusterAccess access = cluster.access();
    try (var caller = new Caller<>(access.network(), CacheMessage.PROTOCOL, access.loop())) {
      var stats =
          caller.call(cluster.node("cache-2").listenAddress(), new Request.Stats(), PATIENCE);
      return ((CacheStats) stats.join()).count(CacheStats.Count.HITS) + reader.stats().local();
    }
  }

  private RangefenceClient client(String name, Copies copies) {
    return cluster
        .clientBuilder()
        .name(name)
        .copies(copies)
        .readTimeout(Duration.ofMinutes(1))
        .writeTimeout(Duration.ofMinutes(1))
        .build();
  }
}
