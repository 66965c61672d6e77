package dev.rangefence.cli.data;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.acceptance.Eventually;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.load.StorageLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An import writes past the cache servers, one share at a time (I11). */
@Timeout(300)
class DirectLoadIT {
  private static final int KEYS_PER_FILE = 500;
  private static final List<Change> LATE = List.of(new Change(Key.of("late"), Bytes.EMPTY));
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  @TempDir private Path folder;

  /** In the end, no copy is left that the loader wrote of the first share. */
  @Test
  void everyKeyIsReadThoughEachNodeIsWipedDuringOrAfterTheLoad() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL)) {
      List<LocalNode> nodes = cluster.nodes(Role.STORAGE);
      importShare(cluster, 1);
      wipe(cluster, nodes.get(0));
      wipe(cluster, nodes.get(1));
      importShare(cluster, 2);
      wipe(cluster, nodes.get(2));

      assertHasFiles(cluster, 2);
      assertThat(storageOf(cluster).put(LATE).join()).isFalse();
    }
  }

  @Test
  void aLoadThatIsAbandonedTakesNoFurtherKey() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL.withCount(Role.STORAGE, 1))) {
      importShare(cluster, 1);
      assertThat(storageOf(cluster).put(List.of(changeOf(keyOf(1, 0)))).join()).isTrue();

      Cli.on(cluster).ok("restore", "--abandon");

      assertThat(storageOf(cluster).put(LATE).join()).isFalse();
      assertHasFiles(cluster, 1);
    }
  }

  /** The later cluster is closed and takes keys, and the loader's links have followed the disks. */
  @Test
  void aLoaderThatWakesInALaterClusterAddsNoKey() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL.withCount(Role.STORAGE, 1))) {
      importShare(cluster, 1);
      StorageLoad paused = storageOf(cluster);
      assertThat(paused.put(List.of(changeOf(keyOf(1, 0)))).join()).isTrue();

      cluster.killAll();
      cluster.nodes(Role.CONTROLLER, Role.STORAGE).forEach(LocalNode::wipe);
      cluster.upClosed();
      importShare(cluster, 1);

      assertThatThrownBy(paused.put(LATE)::join).hasMessageContaining("another cluster");
      importShare(cluster, 2);
      assertHasFiles(cluster, 2);
    }
  }

  @Test
  void aLoadThatStorageHasEndedGoesOnThroughTheCacheServers() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL.withCount(Role.STORAGE, 1))) {
      importShare(cluster, 1);
      storageOf(cluster).end().join();

      importShare(cluster, 2);

      assertHasFiles(cluster, 2);
    }
  }

  @Test
  void aValueThatIsNotTheFilesKeepsTheClusterClosed() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporaryClosed(SMALL.withCount(Role.STORAGE, 1))) {
      importShare(cluster, 1);
      storageOf(cluster).put(List.of(new Change(keyOf(2, 7), Bytes.utf8("other")))).join();

      Cli.on(cluster).run("import", file(1), file(2)).fails(4, "some other source", "stays closed");
      Cli.on(cluster).run("import", file(1), file(2), "--share=2/2").fails(4, "some other source");
    }
  }

  private void importShare(LocalCluster cluster, int number) throws IOException {
    Cli.on(cluster).ok("import", file(1), file(2), "--share=" + number + "/2", "--timeout=2m");
  }

  private static void assertHasFiles(LocalCluster cluster, int files) {
    try (RangefenceClient client =
        cluster.clientBuilder().readTimeout(Duration.ofMinutes(1)).build()) {
      for (int file = 1; file <= files; file++) {
        List<Key> keys = keysOf(file);
        assertThat(client.getAll(keys))
            .map(Versioned::value)
            .isEqualTo(keys.stream().map(Key::bytes).toList());
      }
    }
    assertThat(storageOf(cluster).digestOf(Interval.ALL).join().keys())
        .isEqualTo((long) files * KEYS_PER_FILE);
  }

  private static void wipe(LocalCluster cluster, LocalNode node) {
    node.kill();
    node.wipe();
    node.start();
    node.awaitReady();
    Eventually.passes(() -> {
      StorageOverview now = cluster.access().storage().overview().join();
      assertThat(now.groups()).allMatch(StorageOverview.Group::whole);
      assertThat(now.settled()).isTrue();
    });
  }

  private static StorageLoad storageOf(LocalCluster cluster) {
    ClusterAccess access = cluster.access();
    return new StorageLoad(
        access.network(), access.loop(), access.storage()::overview, Duration.ofMinutes(1));
  }

  private Path file(int number) throws IOException {
    return Files.writeString(
        folder.resolve("file-" + number),
        keysOf(number).stream()
            .map(key -> "{\"key\": \"%s\", \"value\": \"%s\"}\n".formatted(key, key))
            .collect(joining()));
  }

  private static List<Key> keysOf(int file) {
    return IntStream.range(0, KEYS_PER_FILE).mapToObj(i -> keyOf(file, i)).toList();
  }

  private static Key keyOf(int file, int number) {
    return Key.of(file + ":" + number);
  }

  private static Change changeOf(Key key) {
    return new Change(key, key.bytes());
  }
}
