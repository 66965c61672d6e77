package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bulk jobs that several processes share, and of which one is killed halfway. */
@Timeout(400)
final class SharedJobsIT {
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1);
  private static final int KEYS = 2000;

  @TempDir Path folder;

  @Test
  void everyKeyArrivesThroughImportBackupAndRestore() throws Exception {
    Random random = new Random(1);
    Map<Key, Bytes> expected = new LinkedHashMap<>();
    for (int i = 0; i < KEYS; i++) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      expected.put(Key.of("key-" + i), Bytes.utf8(HexFormat.of().formatHex(value)));
    }
    Path lines = folder.resolve("keys.jsonl");
    Path backups = folder.resolve("backups");
    Files.write(
        lines, expected.entrySet().stream().map(it -> line(it.getKey(), it.getValue())).toList());

    try (LocalCluster cluster = LocalCluster.temporary(SMALL);
        RangefenceClient client = cluster.newClient()) {
      Cli cli = Cli.on(cluster);
      cli.ok("import", lines, "--share", "1/2");
      assertThat(BackupIT.contentOf(client)).hasSizeBetween(KEYS / 3, 2 * KEYS / 3);
      cli.ok("import", lines, "--share", "2/2");
      assertThat(BackupIT.contentOf(client)).isEqualTo(expected);

      // The first key comes again in the file's last slice, and that line must win.
      expected.put(Key.of("key-0"), Bytes.utf8("last"));
      Files.write(
          lines, List.of(line(Key.of("key-0"), Bytes.utf8("last"))), StandardOpenOption.APPEND);
      cli.ok("import", lines);

      Process first = cli.builder("backup", backups, "--speed", "1m").start();
      try {
        assertThat(cli.ok("backup", backups, "--join", "--speed", "1g").err())
            .containsPattern("backed up [1-9]");
        assertThat(first.waitFor()).isZero();
      } finally {
        first.destroyForcibly();
      }
    }

    try (LocalCluster cluster = LocalCluster.temporary(SMALL);
        RangefenceClient client = cluster.newClient()) {
      Cli cli = Cli.on(cluster);
      cli.ok("restore", backups, "--share", "2/2");
      cli.run("backup", backups).fails(3, "another cluster's");
      cli.ok("restore", backups, "--share", "1/2");
      assertThat(BackupIT.contentOf(client)).isEqualTo(expected);
      cli.ok("backup", backups);
    }
  }

  @Test
  void anImportGoesOnWhereItWasKilledAndItsHeldWriteUndoesNothing() throws Exception {
    Key door = Key.of("door");
    Bytes early = Bytes.utf8("granted by an early line");
    List<String> content = new ArrayList<>();
    IntStream.range(0, KEYS).forEach(i -> content.add(line(Key.of("key-" + i), Bytes.utf8("v"))));
    content.addAll(List.of(line(door, early), line(door, Bytes.utf8("revoked"))));
    Path lines = Files.write(folder.resolve("keys.jsonl"), content);

    try (LocalCluster cluster = LocalCluster.temporary(SMALL.withFaults())) {
      Cli cli = Cli.on(cluster);
      Rule hold = Rule.hold("client", "cache");
      cluster.faults().addAt(early, hold);
      Process killed = cli.builder("import", lines, "--timeout", "10s").start();
      try {
        assertThat(
                Waiting.until(Duration.ofMinutes(1), () -> cluster.faults().rules().contains(hold)))
            .isTrue();
        // The import notes its place within a second, though nothing more is answered.
        assertThat(
                Waiting.until(
                    Duration.ofMinutes(1), () -> hasAdvanced(Path.of(lines + ".import-1-of-1"))))
            .isTrue();
      } finally {
        killed.destroyForcibly().waitFor();
      }
      cluster.faults().strand(hold);

      Version first;
      try (RangefenceClient fresh = cluster.newClient()) {
        first = fresh.get(Key.of("key-0")).version();
      }
      cli.ok("import", lines, "--resume");
      cluster.faults().heal();
      try (RangefenceClient client = cluster.newClient()) {

        assertThat(
                Waiting.until(Duration.ofSeconds(2), () -> client.get(door).value().equals(early)))
            .isFalse();
        assertThat(BackupIT.contentOf(client)).hasSize(KEYS + 1);
        assertThat(client.get(Key.of("key-0")).version())
            .as("it was not written again")
            .isEqualTo(first);
      }
      assertThat(folder).isDirectoryNotContaining("glob:**.import-*");
    }
  }

  private static boolean hasAdvanced(Path bookmarks) {
    return Files.exists(bookmarks)
        && Assertions.contentOf(bookmarks.toFile()).matches(".*\\[[1-9].*");
  }

  private static String line(Key key, Bytes value) {
    return "{\"key\": \"%s\", \"value\": \"%s\"}".formatted(key.bytes().toUtf8(), value.toUtf8());
  }
}
