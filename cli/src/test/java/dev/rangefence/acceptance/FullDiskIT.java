package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Controllers and storage nodes share a disk, as in the manual's layout, and it fills. */
class FullDiskIT {
  private static final Bytes GRANT = Bytes.utf8("granted");

  /** Of a disk of 1 GiB, storage keeps 102 MiB free. */
  private static final long LEFT_BYTES = 80 << 20;

  @Test
  void aDeadServersKeysCanBeDeleted(@TempDir Path disk) throws IOException {
    Installed.require(
        Cli.of("mount").run("-t", "tmpfs", "-o", "size=1g", "tmpfs", disk).exit() == 0,
        "the right to mount a small disk");
    try (ReservedPorts ports = ReservedPorts.any(40);
        LocalCluster cluster =
            LocalCluster.create(
                disk.resolve("cluster"), ClusterSpec.defaults().withFirstPort(ports.port(0)))) {
      try (RangefenceClient client = cluster.newClient()) {
        deleteAfterACrash(cluster, client, disk);
      } finally {
        cluster.killAll();
      }
    } finally {
      Cli.of("umount").ok("--lazy", disk);
    }
  }

  private static void deleteAfterACrash(LocalCluster cluster, RangefenceClient client, Path disk)
      throws IOException {
    List<Key> keys = IntStream.range(0, 30).mapToObj(i -> Key.of("grant" + i)).toList();
    keys.forEach(key -> client.putAsync(key, GRANT).join());
    fill(disk);
    Eventually.passes(() ->
        assertThat(client.write(Key.of("more"), GRANT, Condition.always()).join().toString())
            .contains("out of space"));

    cluster.node("cache-1").kill();

    Eventually.passes(() ->
        assertThat(keys.stream().map(key -> client.write(key, null, Condition.always())).toList())
            .allMatch(delete -> delete.join() instanceof WriteOutcome.Committed));
    assertThat(client.getAll(keys)).noneMatch(answer -> answer.found());
  }

  private static void fill(Path disk) throws IOException {
    byte[] block = new byte[1 << 20];
    try (OutputStream out = Files.newOutputStream(disk.resolve("filler"))) {
      while (disk.toFile().getUsableSpace() > LEFT_BYTES) {
        out.write(block);
      }
    }
  }
}
