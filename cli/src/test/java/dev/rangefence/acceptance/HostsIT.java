package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What containers do to a node: little memory, names of their own making, shared names. */
final class HostsIT {
  @TempDir Path folder;

  @Test
  void everyRoleRunsInLittleMemoryAndLeavesNoFilesBehind() throws IOException {
    Path temporary = Files.createDirectory(folder.resolve("tmp"));
    ClusterSpec spec = ClusterSpec.defaults();
    for (Role role : ClusterSpec.ROLES) {
      String memory = "-XX:MaxRAM=" + (role == Role.STORAGE ? "1200m" : "600m");
      spec = spec.withCount(role, 1).withJvmOptions(role, memory, "-Djava.io.tmpdir=" + temporary);
    }
    try (LocalCluster cluster = LocalCluster.temporary(spec)) {
      Cli.on(cluster).ok("put", "key", "value");
      assertThat(temporary).isEmptyDirectory();

      Path hosts =
          Files.writeString(
              folder.resolve("hosts"), "127.0.0.9 my_cache.1\n127.0.0.1 my_cache.1\n");
      Cli named = Cli.rangefence().with("RANGEFENCE_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
      String service = "my_cache.1:" + cluster.node("cache-1").address().port();
      assertThat(named.ok("get", "key", "--connect", service).out()).isEqualTo("value");
    }
  }

  @Test
  void everyRoleWorksWithOtherDigitsAndWithoutCallsToTheScheduler() {
    Path filter = folder.resolve("filter");
    Cli.of(Installed.program("cc"))
        .ok("-o", filter, Cli.CHECKOUT.resolve("cli/src/test/c/no-scheduling.c"));
    ClusterSpec spec = ClusterSpec.defaults();
    for (Role role : ClusterSpec.ROLES) {
      spec =
          spec.withCount(role, 1)
              .withJvmOptions(role, "-Duser.language=ar", "-Duser.country=SA")
              .withCommandPrefix(role, List.of(filter.toString()));
    }
    try (LocalCluster cluster = LocalCluster.temporary(spec)) {
      for (LocalNode node : cluster.nodes()) {
        Waiting.until(
            Duration.ofMinutes(1),
            () -> !node.isRunning() || Cli.of("grep").run("forbids", node.log()).exit() == 0);
        assertThat(node.log()).content().contains("a filter forbids calls to the scheduler");
      }
      cluster.killAll();
      cluster.up();
      Cli.on(cluster).ok("put", "key", "value");
    }
  }

  /** For the nodes, the name has moved to 127.0.0.7. For this JVM it never will. */
  @Test
  void aClientFindsAServerWhoseNameItResolvesWrongly() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.7 localhost\n");
    ClusterSpec spec = ClusterSpec.defaults();
    for (Role role : ClusterSpec.ROLES) {
      spec = spec.withCount(role, 1).withJvmOptions(role, "-Djdk.net.hosts.file=" + hosts);
    }
    try (LocalCluster cluster =
            LocalCluster.temporary(spec.withCount(Role.CACHE, 2).withCount(Role.GATEWAY, 0));
        RangefenceClient client = cluster.newClient()) {
      Key key = Key.of("key");
      client.put(key, Bytes.utf8("value"));
      cluster.admin().setSharder(false).join();
      LocalNode moved = cluster.node("cache-2");
      int port = moved.address().port();
      moved.stop();
      moved.startWith(Map.of("listen", "127.0.0.7:" + port, "advertise", "localhost:" + port));
      Cli cli = Cli.on(cluster);
      Duration patience = Duration.ofMinutes(1);
      assertThat(
              Waiting.until(patience, () -> cli.run("move", "key", "--to", "cache-2").exit() == 0))
          .isTrue();

      assertThat(
              Waiting.until(
                  patience,
                  () -> {
                    for (int read = 0; read < 100; read++) {
                      client.get(key);
                    }
                    return client.stats().local() > 0;
                  }))
          .as("only the owner grants a lease")
          .isTrue();
    }
  }

  @Test
  void whatDoesNotFitIsRefusedInOneLine() {
    Cli small = Cli.rangefence().with("RANGEFENCE_JAVA_OPTS", "-XX:MaxRAM=2000000000");
    small.run("cache", "--memory", "900g").fails(2, "has 1907 MiB", "--memory can be up to");
    small
        .run("storage", "--data", folder, "--block-cache", "4g")
        .fails(2, "--block-cache can be up to");
    Cli.rangefence()
        .with("RANGEFENCE_JAVA_OPTS", "-XX:MaxRAM=200m")
        .run("controller", "--data", folder)
        .fails(2, "a controller needs");
  }
}
