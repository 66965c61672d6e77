package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command exits with 0 only if it did the whole job, on the cluster that was meant. */
class WholeJobIT {
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);

  @AutoClose private static final LocalCluster REAL = LocalCluster.temporary(SMALL);
  @AutoClose private static final LocalCluster SCRATCH = LocalCluster.temporary(SMALL);

  private final Cli real = Cli.on(REAL);
  @TempDir private Path folder;

  private static String line(String key, String value) {
    return "{\"key\": \"%s\", \"value\": \"%s\"}\n".formatted(key, value);
  }

  private static String address(LocalCluster cluster, Role role) {
    return cluster.addresses(role).getFirst().toString();
  }

  @Test
  void aStrangersAddressNeverWins() {
    String stranger = address(SCRATCH, Role.CONTROLLER);
    String all =
        Stream.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)
            .map(role -> address(REAL, role))
            .collect(joining(",", stranger + ",", ""));
    REAL.nodes().forEach(LocalNode::pause);
    try {
      Cli.rangefence().run("put", "stray", "v", "--connect", all).exits(3);
    } finally {
      REAL.nodes().forEach(LocalNode::resume);
    }
    Cli.rangefence()
        .run("put", "stray", "v", "--connect", stranger + "," + address(REAL, Role.CACHE))
        .fails(3, "one cluster");
    Cli named = Cli.rangefence().with("RANGEFENCE_CLUSTER", REAL.name());
    named.run("put", "stray", "v", "--connect", stranger).fails(3, REAL.name());
    named.run("put", "stray", "v", "--dir", SCRATCH.folder()).fails(3, REAL.name());
    named.ok("put", "stray", "v", "--connect", address(REAL, Role.CACHE));

    Cli.on(SCRATCH).run("get", "stray").fails(1, "not found");
  }

  @Test
  void aCommandThatLoadsOrGivesUpDataNeedsItsClustersNameOrId() throws IOException {
    Cli unnamed = Cli.rangefence().with("RANGEFENCE_CONNECT", address(SCRATCH, Role.CONTROLLER));
    Path file = Files.writeString(folder.resolve("loaded"), line("loaded", "v"));
    unnamed.run("import", file, "--overwrite").fails(2, "--cluster");
    unnamed.run("restore", folder).fails(2, "--cluster");
    unnamed.run("restore", "--abandon").fails(2, "--cluster");
    for (String repair : List.of("recover", "accept-loss", "disown")) {
      unnamed.run(repair, "--yes").fails(2, "--cluster");
    }
    String realId = REAL.access().clusterId().orElseThrow();
    for (String other : List.of(REAL.name(), realId)) {
      unnamed.run("import", file, "--overwrite", "--cluster", other).fails(3, other);
      Cli.on(SCRATCH).run("import", file, "--overwrite", "--cluster", other).fails(3, other);
    }
    Cli.on(SCRATCH).run("get", "loaded").exits(1);

    String id = SCRATCH.access().clusterId().orElseThrow();
    unnamed.ok("import", file, "--overwrite", "--cluster", id);
    Cli.on(SCRATCH).ok("get", "loaded", "--cluster", id);
  }

  @Test
  @ExpectedToFail(
      value = "nothing tells a put which cluster was meant",
      withExceptions = AssertionError.class)
  void aPutWithOneAddressAndNoNameReachesNoStranger() {
    Cli.rangefence().run("put", "alone", "v", "--connect", address(SCRATCH, Role.CONTROLLER));

    Cli.on(SCRATCH).run("get", "alone").exits(1);
  }

  @Test
  void anImportIntoAnOpenClusterDoesNotMarkItAsFronting() {
    String lines = line(Fronted.RESERVATION.toUtf8(), "fronted") + line("beside the mark", "v");

    assertThat(real.reading(lines.getBytes(UTF_8)).ok("import", "--overwrite").err())
        .contains("front add");
    real.run("get", Fronted.RESERVATION).exits(1);
    real.ok("get", "beside the mark");
  }

  @Test
  void theEnvironmentsFolderBeatsTheFilesAddresses() throws IOException {
    String address = address(REAL, Role.CONTROLLER);
    Path config = Files.writeString(folder.resolve("conf"), "connect = " + address);
    Cli.on(SCRATCH).with("RANGEFENCE_CONFIG", config).ok("put", "trial", "v");
    Cli.on(SCRATCH).with("RANGEFENCE_CONNECT", address).run("put", "trial", "v").fails(2, "both");

    real.run("get", "trial").fails(1, "not found");
  }

  @Test
  void aJvmThatCannotStartHasNotLookedForTheKey() {
    real.with("RANGEFENCE_JAVA_OPTS", "-Xmx1k").run("get", "any").exits(3);
    real.run("get").exits(2);
  }

  @Test
  void anImportThatRunsOutOfHeapDoesNotSayThatNothingWasApplied() {
    String lines = line("small", "v") + line("large", "x".repeat(15 << 20));
    real.with("RANGEFENCE_JAVA_OPTS", "-Xmx32m")
        .reading(lines.getBytes(UTF_8))
        .run("import", "--overwrite")
        .exits(4);
  }

  @Test
  void aScratchFolderThatIsMissingIsNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("keys"), line("key", "v"));
    Path missing = folder.resolve("missing");

    real.run("import", file, "--scratch", missing).fails(2, missing + " is not a folder");
  }

  @Test
  void aKeysLastLineWins() throws IOException {
    for (String key : List.of("filed", "piped")) {
      String lines = line(key, "editor") + line(key, "revoked");
      Path file = Files.writeString(folder.resolve(key), lines);
      real.reading(lines.getBytes(UTF_8))
          .ok("import", "--overwrite", key.equals("piped") ? "-" : file);
      assertThat(real.ok("get", key).out()).isEqualTo("revoked");
    }
  }

  @Test
  void anImportThatIsRunAgainUndoesNoRevocation() throws IOException {
    String lines = line("ada", "editor") + line("bob", "editor");
    Path file = Files.writeString(folder.resolve("grants"), lines);
    real.ok("import", "--overwrite", file);
    real.ok("delete", "ada");
    real.ok("put", "bob", "revoked");

    real.run("import", file).fails(3, "is open", "--overwrite", "Nothing was written");
    real.reading(lines.getBytes(UTF_8)).run("import").fails(3, "is open");
    real.run("get", "ada").exits(1);
    assertThat(real.ok("get", "bob").out()).isEqualTo("revoked");
  }

  @Test
  void halfAnExportIsNoBatchAndNoneIsNoImport() {
    String cut = "{\"key\": \"{t}1\", \"value\": \"v\", \"export\": \"begin\"}\n";
    real.reading(cut.getBytes(UTF_8)).run("batch", "--put-lines", "-").fails(2, "cut short");
    real.run("get", "{t}1").exits(1);
    real.run("import").fails(2, "empty", "--partial");
    real.ok("import", "--overwrite", "--partial");
  }

  @Test
  void anImportThatCannotReadItsFileLeavesNoDoubt() {
    real.run("import", "--overwrite", folder.resolve("typo")).fails(2, "no such file", "typo");
    real.run("import", "--overwrite", folder).fails(3, folder + ": Is a directory");
  }

  @Test
  void anExportGoesWhereItsLinkLeads() throws IOException {
    real.ok("put", "linked", "fresh");
    Path target = Files.writeString(folder.resolve("target"), line("linked", "stale"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), target.getFileName());
    real.ok("export", link);

    assertThat(link).isSymbolicLink();
    assertThat(target).content().contains("fresh").doesNotContain("stale");
  }

  /** A limit on the size of files fails a write as a full disk does. */
  @Test
  void aWriteThatFindsNoRoomNamesItsPlace() throws Exception {
    byte[] noise = new byte[5 << 20];
    new Random(1).nextBytes(noise);
    try (RangefenceClient client = SCRATCH.newClient()) {
      client.put(Key.of("large"), Bytes.wrap(noise));
    }
    Cli cramped = Cli.on(SCRATCH).under("sh", "-c", "ulimit -f 4096 && exec \"$@\"", "sh");

    for (String command : List.of("export", "backup")) {
      Path place = folder.resolve(command);
      cramped.run(command, place).fails(3, place + ": File too large");
    }
  }

  @Test
  void aControllerThatWasNoVoterIsNotRemoved() {
    real.run("controllers", "remove", address(REAL, Role.CACHE)).fails(1, "not among");
  }

  @Test
  void aNewClusterTakesNeitherTheRestOfAnImportNorItsPredecessorsBackups() throws IOException {
    try (LocalCluster cluster = LocalCluster.temporary(SMALL)) {
      Cli cli = Cli.on(cluster);
      Path backups = folder.resolve("backups");
      cli.ok(
          "import", "--overwrite", Files.write(folder.resolve("none"), cli.ok("export").bytes()));
      Process job = cli.builder("import", "--overwrite", "--timeout", "3s").start();
      try (Writer lines = job.outputWriter(UTF_8)) {
        // More than the buffers hold, so that the command has found its cluster.
        lines.append(line("early", "v")).append("\n".repeat(1 << 18)).flush();
        cli.ok("put", "early", "v");
        cli.ok("backup", backups);
        cluster.nodes().forEach(LocalNode::wipe);
        cluster.found();
        lines.append(line("late", "v"));
      }
      assertThat(job.onExit().join().exitValue()).isEqualTo(3);
      cli.run("get", "late").exits(1);

      cli.run("backup", backups).fails(3, "another cluster's");
      cli.run("restore", backups).fails(3, "is open");

      emptyTheNodes(cluster);
      cli.ok("restore", backups);
      cli.ok("backup", backups);
      cli.ok("delete", "early");
      cli.ok("backup", backups);

      emptyTheNodes(cluster);
      cli.run("restore", backups).fails(3, "has no keys", "--number");
      cli.ok("restore", backups, "--number", 2);
      assertThat(cli.ok("get", "early").out()).isEqualTo("v");
    }
  }

  @Test
  void aLocalClusterOutlivesAnInterruptedAddAndANewName() throws IOException {
    Path first = folder.resolve("first");
    Path second = folder.resolve("second");
    try (LocalCluster cluster = LocalCluster.create(first, SMALL)) {
      Cli cli = Cli.on(cluster);
      Process add = cli.builder("cluster", "add", "controller").start();
      Waiting.until(Duration.ofMinutes(1), () -> Files.exists(first.resolve("controller-2/pid")));
      add.destroyForcibly().onExit().join();
      cli.ok("cluster", "down");
      cli.ok("cluster", "up");
      assertThat(cluster.admin().status().join().controllers()).hasSize(2);

      Files.move(first, second);
      cli.run("cluster", "up", "--dir", second).fails(3, "renamed", "cluster down");
      cli.ok("cluster", "down", "--dir", second);
      assertThat(processes()).isEmpty();
    } finally {
      processes().forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static void emptyTheNodes(LocalCluster cluster) {
    cluster.nodes().forEach(LocalNode::wipe);
    cluster.upClosed();
  }

  private List<ProcessHandle> processes() {
    return ProcessHandle.allProcesses()
        .filter(p -> p.info().commandLine().orElse("").contains("rangefence.folder=" + folder))
        .toList();
  }
}
