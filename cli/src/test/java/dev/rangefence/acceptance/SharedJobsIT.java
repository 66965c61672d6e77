package dev.rangefence.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Several processes import a cluster, back it up, and restore it. */
@Timeout(300)
final class SharedJobsIT {
  private static final int KEYS_PER_FILE = 300;
  private static final String VALUE = "allow-read.".repeat(400);
  private static final String GRANT = "{\"key\": \"ada\", \"value\": \"editor\"}";
  private static final ClusterSpec SMALL =
      ClusterSpec.defaults()
          .withCount(Role.GATEWAY, 0)
          .withCount(Role.CACHE, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CONTROLLER, 1);

  @AutoClose private final LocalCluster cluster = LocalCluster.temporaryClosed(SMALL);
  private final Cli cli = Cli.on(cluster);
  @TempDir private Path folder;

  @Test
  void theLastShareOpensTheCluster() throws IOException {
    Path a = file("a", "");
    Path b = file("b", "");
    Path c = file("c", "");
    assertThat(cli.ok("import", a, b, c, "--compression", "--share=1/3").out())
        .contains("[2/3, 3/3]");
    cli.run("get", "a0").fails(3, "closed");
    cli.run("import", b, a, c, "--share=2/3").fails(3, "no key was written");
    together(
        () -> cli.ok("import", a, b, c, "--compression", "--share=2/3"),
        () -> cli.ok("import", a, b, c, "--compression", "--share=3/3"));
    List<String> imported = exportOf(cli);
    assertThat(imported).hasSize(3 * KEYS_PER_FILE).allMatch(line -> line.contains(VALUE));

    Path backups = backUpWithAHelper();

    try (LocalCluster second = LocalCluster.temporaryClosed(SMALL)) {
      Cli there = Cli.on(second);
      together(
          () -> there.ok("restore", backups, "--share=1/4"),
          () -> there.ok("restore", backups, "--share=3/4"));
      there.run("get", "a0").fails(3, "closed");
      assertThat(there.ok("restore", backups, "--share=1/2").err()).contains(" keys, 0.0 MB");
      assertThat(there.ok("restore", backups, "--share=2/2").out()).contains("restored backup 1");
      assertThat(exportOf(there)).isEqualTo(imported);
    }
  }

  /** By itself the first process would take minutes, at its speed. */
  private Path backUpWithAHelper() {
    Path backups = folder.resolve("backups");
    together(
        () ->
            assertThat(cli.ok("backup", backups, "--speed=4k").out()).contains("900 keys, 0.0 MB"),
        () ->
            assertThat(cli.ok("backup", backups, "--join").out()).containsPattern("copied [1-9]"));
    return backups;
  }

  @Test
  void aKeyWithTwoValuesOrAChangedFileKeepsItClosed() throws IOException {
    Path a = file("a", "{\"key\": \"both\", \"value\": \"allow\"}");
    Path b = file("b", "{\"key\": \"both\", \"value\": \"deny\"}");

    cli.run("import", a, b).fails(4, "two files give the key", "both");
    cli.run("import", a, file("b", "")).fails(3, "is being loaded from the 2 files");
    cli.run("get", "both").fails(3, "closed");
  }

  @Test
  void aShareOfFilesThatWereMadeAgainDoesNotJoinTheFormerOnes() throws IOException {
    Path a = file("a", GRANT);
    Path b = file("b", "");
    cli.ok("import", a, b, "--share=1/2");

    cli.run("import", file("a", ""), b, "--share=2/2").fails(3, "no key was written");
    Files.delete(a);
    cli.run("import", a, b, "--share=2/2").fails(2, "Each share reads all the files");
    cli.run("get", "ada").fails(3, "closed");
  }

  @Test
  void filesWithOneLastNameAreToldApart() throws IOException {
    Path eu =
        Files.move(file("a", ""), Files.createDirectory(folder.resolve("eu")).resolve("part"));
    Path us =
        Files.move(file("b", ""), Files.createDirectory(folder.resolve("us")).resolve("part"));
    cli.ok("import", eu, us, "--share=1/2");

    cli.run("import", us, eu, "--share=2/2").fails(3, "no key was written");
    cli.ok("import", eu, us, "--share=2/2");
    assertThat(exportOf(cli)).hasSize(2 * KEYS_PER_FILE);
  }

  /** The test holds the lock of a first process that is checking the earlier backup. */
  @Test
  void aHelperWaitsForAsLongAsTheFirstProcessRuns() throws IOException, InterruptedException {
    cluster.found();
    Process helper;
    try (RandomAccessFile sign =
        new RandomAccessFile(folder.resolve("under-way.lock").toFile(), "rw")) {
      sign.getChannel().lock();
      helper = cli.builder("backup", folder, "--join", "--timeout=1s").start();
      assertThat(helper.waitFor(Duration.ofSeconds(8))).as("has given up").isFalse();
    }

    assertThat(helper.waitFor()).isEqualTo(3);
  }

  private Path file(String name, String lastLine) throws IOException {
    String lines =
        IntStream.range(0, KEYS_PER_FILE)
            .mapToObj(i -> "{\"key\": \"%s%d\", \"value\": \"%s\"}%n".formatted(name, i, VALUE + i))
            .collect(joining());
    return Files.writeString(folder.resolve(name), lines + lastLine);
  }

  private static List<String> exportOf(Cli from) {
    return from.ok("export").out().replaceAll("\"(version|cluster)\":[^,}]*", "").lines().toList();
  }

  private static void together(Runnable one, Runnable other) {
    CompletableFuture<Void> aside = CompletableFuture.runAsync(one);
    other.run();
    aside.join();
  }
}
