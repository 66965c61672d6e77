package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.CheckedLoad;
import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three of six storage nodes lose their disks under load, and later get them back (G15). */
@Timeout(400)
final class LostGroupIT {
  private static final List<Key> KEYS =
      IntStream.range(0, 200).mapToObj(i -> Key.of("key-" + i)).toList();
  private static final Bytes SAVED = Bytes.utf8("saved");
  private static final Bytes UNSAVED = Bytes.utf8("written after the backup");
  private static final Bytes LATEST = Bytes.utf8("written after the restore");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path backups;
  @TempDir Path disks;

  @Test
  void theRestIsBackedUpAndOnlyTheLostKeysGoBack() throws Exception {
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.STORAGE, 6)
            .withCount(Role.CACHE, 2);
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RangefenceClient client = cluster.clientBuilder().copies(Copies.BOTH).build()) {
      Cli cli = Cli.on(cluster);
      cluster.admin().setSharder(false).join();
      putAll(client, KEYS, SAVED);
      cli.ok("backup", backups);
      putAll(client, KEYS, UNSAVED);
      cli.run("restore-lost", backups, "--yes").fails(3, "no tablet is known to be lost");

      StorageOverview before = awaitSettled(cluster);
      List<String> members = before.groups().getFirst().members();

      Map<Boolean, List<Key>> keys =
          KEYS.stream().collect(Collectors.partitioningBy(key -> isOn(members, key, before)));
      List<Key> lost = keys.get(true);
      List<Key> kept = keys.get(false);
      assertThat(List.of(lost, kept)).noneMatch(List::isEmpty);

      List<LocalNode> victims = members.stream().map(cluster::node).toList();
      try (CheckedLoad load = new CheckedLoad(cluster, key -> !isOn(members, key, before))) {
        victims.forEach(LocalNode::kill);
        for (LocalNode node : victims) {
          Files.move(node.dataFolder(), disks.resolve(node.name()));
          node.start();
        }
        assertThat(cli.ok("backup", backups, "--timeout", "2m").err()).contains("storage had lost");
        assertThat(
                cli.ok("export", "--surviving").out().lines().filter(line -> line.contains("key-")))
            .hasSameSizeAs(kept);
        cli.run("restore-lost", backups).fails(3, "nothing was changed");
        // The servers go on answering from memory, unless a range has moved or a lease run out.
        assertThat(lost.stream().map(client::getAsync).toList())
            .allSatisfy(read ->
                assertThat(read.thenApply(Versioned::value).exceptionally(_ -> UNSAVED).join())
                    .isEqualTo(UNSAVED));

        assertThat(cli.ok("restore-lost", backups, "--yes").out()).contains("is lost", "restored");
        assertAll(client, lost, SAVED);
        assertAll(client, kept, UNSAVED);
        putAll(client, lost, LATEST);
        load.stop();
        load.assertNoWrongAnswer();
      }

      // By now the nodes may hold replicas of other groups, so they return one at a time.
      for (LocalNode node : victims) {
        awaitSettled(cluster);
        node.wipe();
        Files.move(disks.resolve(node.name()), node.dataFolder());
        node.start();
        node.awaitReady();
      }
      assertThat(awaitSettled(cluster).groups())
          .noneMatch(group -> group.id() == before.groups().getFirst().id());
      List<String> exported = cli.ok("export").out().lines().toList();
      assertThat(exported).filteredOn(line -> line.contains(LATEST.toUtf8())).hasSameSizeAs(lost);
      assertThat(exported).filteredOn(line -> line.contains(UNSAVED.toUtf8())).hasSameSizeAs(kept);
    }
  }

  private static boolean isOn(List<String> nodes, Key key, StorageOverview storage) {
    return nodes.containsAll(
        storage.locate(key.position()).flatMap(storage::groupOf).orElseThrow().members());
  }

  private static StorageOverview awaitSettled(LocalCluster cluster) {
    StorageAdmin storage = cluster.access().storage();
    assertThat(Waiting.until(PATIENCE.multipliedBy(2), () -> storage.overview().join().settled()))
        .isTrue();
    return storage.overview().join();
  }

  private static void putAll(RangefenceClient client, List<Key> keys, Bytes value) {
    try (BulkWriter writer = BulkWriter.ofDistinctKeys(client)) {
      keys.forEach(key -> writer.put(key, value));
    }
    assertAll(client, keys, value);
  }

  /** A read may fail on a busy machine, but its first answer must be right. */
  private static void assertAll(RangefenceClient client, List<Key> keys, Bytes value) {
    for (Key key : keys) {
      AtomicReference<Versioned> found = new AtomicReference<>();
      Waiting.until(
          PATIENCE,
          () -> client.getAsync(key).thenAccept(found::set).handle((_, e) -> e == null).join());
      assertThat(found.get()).as("%s", key).extracting(Versioned::value).isEqualTo(value);
    }
  }
}
