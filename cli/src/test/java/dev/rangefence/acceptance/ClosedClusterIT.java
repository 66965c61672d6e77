package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.load.Contents;
import dev.rangefence.load.Loader;
import dev.rangefence.load.ReadBack;
import dev.rangefence.load.Versions;
import dev.rangefence.node.ReservedPorts;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A first import founds the cluster closed. The test itself plays a run that has stopped. */
final class ClosedClusterIT {
  private static final Key ADA = Key.of("ada");
  private static final Bytes EDITOR = Bytes.utf8("editor");
  private static final String GRANTS =
      """
      {"key": "ada", "value": "editor"}
      {"key": "bob", "value": "editor"}
      {"key": "bob", "value": "viewer"}
      """;

  /** What an import of those lines stores in the marks, as it did in 0.4.0. */
  private static final String GRANTS_NAME =
      "the 3 lines with hash e7ab754da062c1216cecbf416899ef111c1bb1b664fb990fff9255c9f50a9dd1";

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.temporaryClosed(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.STORAGE, 1)
              .withCount(Role.CACHE, 1)
              .withCount(Role.GATEWAY, 0));

  private final Cli cli = Cli.on(cluster);
  private final Cli piping = cli.reading(GRANTS.getBytes(UTF_8));
  @TempDir private Path folder;

  private RangefenceClient loadAda(String source) {
    cluster.admin().create(true).join();
    RangefenceClient client =
        cluster
            .clientBuilder()
            .name(cluster.admin().loaderName().join())
            .copies(Copies.NONE)
            .readTimeout(Duration.ofMinutes(1))
            .writeTimeout(Duration.ofMinutes(1))
            .build();
    new Loader(cluster.admin(), client, source, 1).begin().join();
    client.putAsync(ADA, EDITOR).join();
    return client;
  }

  @Test
  void aClusterStaysClosedThroughARecoveryAndThenOpensForGood() {
    try (RangefenceClient stalled = loadAda(GRANTS_NAME)) {
      assertThat(Web.get(cluster.nodes(Role.CONTROLLER).getFirst().http("/health")).body())
          .contains("closed until it has been loaded");
      cli.run("backup", folder.resolve("half")).fails(3, "closed");
      cli.run("export", "--without-missing").fails(3, "closed");
      piping.run("import", "--overwrite", "--timeout", "1s").fails(3, "Nothing was written");
      recoverTheControllers();
      cli.run("get", "bob", "--timeout", "1m").fails(3, "closed");

      assertThat(piping.ok("import").err()).containsPattern("imported 2 keys.*\\n$");
      assertThat(cli.ok("get", "bob").out()).isEqualTo("viewer");
      cli.ok("delete", "ada");
      recoverTheControllers();

      cli.run("get", "ada", "--timeout", "1m").exits(1);
      assertThatThrownBy(() -> stalled.put(ADA, EDITOR)).hasMessageContaining("is open");
      piping.run("import").fails(3, "is open");
      piping.run("import", "--overwrite").fails(3, "before", "--again");
      assertThat(cli.ok("export").out()).hasLineCount(1);
    }
  }

  /** The cache server restarts too, and so knows only what the new controller tells it. */
  private void recoverTheControllers() {
    List<LocalNode> nodes = cluster.nodes(Role.CONTROLLER, Role.CACHE);
    nodes.forEach(LocalNode::kill);
    cluster.nodes(Role.CONTROLLER).forEach(LocalNode::wipe);
    nodes.forEach(LocalNode::start);
    assertThat(Waiting.until(Duration.ofMinutes(1), () -> cli.run("recover", "--yes").exit() == 0))
        .isTrue();
  }

  @Test
  void anotherSourceIsRefusedAndALinkedServerAnswersNothingUntilItOpens() {
    try (RangefenceClient stalled = loadAda("an earlier file");
        ReservedPorts port = ReservedPorts.any(1);
        LinkedCache app =
            LinkedCache.builder("app", "127.0.0.1:" + port.port(0))
                .join(cluster.addresses(Role.CONTROLLER).getFirst().toString())) {
      piping.run("import").fails(3, "no key was written", "an earlier file");

      cluster.admin().withTimeout(Duration.ofMinutes(1)).move(ADA.position(), "app").join();
      assertThat(stalled.get(ADA).found()).isTrue();
      assertThatThrownBy(() -> app.get(ADA)).hasMessageContaining("closed");

      cli.ok("restore", "--abandon");
      assertThat(app.get(ADA).value()).isEqualTo(EDITOR);
      assertThat(app.get(Key.of("bob")).found()).isFalse();
    }
  }

  /** Release 0.3.2 did not name the backup that it was restoring. */
  @Test
  void noImportTakesOverAnUnfinishedRestoreOfAnEarlierRelease() throws IOException {
    loadAda("unfinished").close();
    Path file = Files.writeString(folder.resolve("x"), "{\"key\": \"x\", \"value\": \"1\"}");

    cli.run("import", file, file).fails(3, "no key was written");
    piping.run("import").fails(3, "no key was written");
    cli.run("get", "bob").fails(3, "closed");
  }

  @Test
  void aKeyOfAnotherSourceIsNoReasonToRunAgain() {
    try (RangefenceClient stalled = loadAda(GRANTS_NAME)) {
      stalled.putAsync(Key.of("eve"), EDITOR).join();
    }

    Cli.Result result = piping.run("import");
    result.fails(4, "some other source", "stays closed");
    assertThat(result.err()).doesNotContain("run this again");
  }

  /** A run of another source has lost its marks, and wakes up to write a key. */
  @Test
  void severalFilesDoNotOpenItBesideAKeyThatNoneOfThemHas() throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANTS);
    cli.ok("import", file, file, "--share=1/2");
    try (RangefenceClient late = cluster.clientBuilder().name(Loading.CLIENT_NAME).build()) {
      late.putAsync(Key.of("eve"), EDITOR).join();
    }

    cli.run("import", file, file, "--share=2/2").fails(4, "stays closed");
    cli.run("import", file, file, "--share=1/2").fails(4, "some other source", "stays closed");
    cli.run("get", "eve").fails(3, "closed");
  }

  @Test
  void severalFilesOpenItIfTwoOfThemGiveAKeyAlike() throws IOException {
    Path file = Files.writeString(folder.resolve("grants"), GRANTS);

    cli.ok("import", file, file);

    assertThat(cli.ok("get", "bob").out()).isEqualTo("viewer");
  }

  @Test
  void eachShareDecidesWhetherItsOwnFilesMayBePartial() throws IOException {
    Path empty = Files.createFile(folder.resolve("empty"));
    Path file = Files.writeString(folder.resolve("grants"), GRANTS);
    cli.run("import", empty, file, "--share=1/2").fails(2, "--partial");

    cli.ok("import", empty, file, "--share=1/2", "--partial");
    cli.ok("import", empty, file, "--share=2/2");

    assertThat(cli.ok("get", "bob").out()).isEqualTo("viewer");
  }

  /** The recovery has lost all that the first run wrote, so another source may begin. */
  @Test
  void aRunThatWakesLateAddsNoKeyAfterTheLastCheck() {
    try (RangefenceClient late = loadAda("an earlier file")) {
      late.deleteAsync(ADA).join();
      Loading.BANNERS.forEach(banner -> late.deleteAsync(banner).join());
      recoverTheControllers();

      try (RangefenceClient own = loadAda(GRANTS_NAME)) {
        Loader loader = new Loader(cluster.admin(), own, GRANTS_NAME, 1);
        loader.begin(0, "").join();
        loader
            .seal(0, "", new Versions(), () -> CompletableFuture.completedFuture(new Versions()))
            .join();
        loader.openIfWhole(() -> late.putAsync(Key.of("eve"), EDITOR).handle((_, _) -> 0)).join();
      }
    }

    cli.run("get", "eve").exits(1);
  }

  @Test
  void anImportIntoItChecksForFrontedKeysAndKeepsItsFilesInTheScratchFolder() throws IOException {
    cluster.found();
    cluster.admin().reserveFronted().join();
    Path file = Files.writeString(folder.resolve("x"), GRANTS + GRANTS.replace("bob", "sql/t/1"));

    cli.run("import", file, "--overwrite").fails(2, "line 5", "sql/", "Nothing was written");

    String noTemporaryFolder =
        "-Djava.io.tmpdir=" + folder.resolve("none") + " -Dio.netty.native.workdir=" + folder;
    piping
        .with("RANGEFENCE_JAVA_OPTS", noTemporaryFolder)
        .ok("import", "--overwrite", "--scratch", folder);
  }

  @Test
  @ExpectedToFail(
      value =
          "text in which no line begins with a brace is held in memory, up to 64 MiB and a copy",
      withExceptions = AssertionError.class)
  void indentedLinesNeedNoMoreHeapThanOthers() throws IOException {
    String line = " {\"key\": \"%d\", \"value\": \"" + "v".repeat(300) + "\"}";
    Path file =
        Files.write(
            folder.resolve("indented"),
            IntStream.range(0, 220_000).mapToObj(line::formatted).toList());

    cli.with("RANGEFENCE_JAVA_OPTS", "-Xmx128m").ok("import", file);
  }

  /** The loss takes the latest writes, as one that an operator accepts does. */
  @Test
  void aLossJustAfterTheKeysWereReadBackKeepsItClosed() {
    try (RangefenceClient client = loadAda("a file")) {
      Contents written = new Contents();
      written.add(ADA, EDITOR);
      Loader loader = new Loader(cluster.admin(), client, "a file", 1);
      loader.begin(0, "").join();
      Versions versions = new Versions();
      versions.add(client.get(ADA).version());

      loader
          .seal(
              0,
              "",
              versions,
              () ->
                  ReadBack.requireExactly(client, List.of(Interval.ALL), written, Runnable::run)
                      .thenCompose(_ -> client.deleteAsync(ADA))
                      .thenCompose(_ -> client.deleteAsync(Loader.receiptOf(0)))
                      .thenApply(_ -> versions))
          .join();

      assertThat(loader.openIfWhole().join()).containsExactly(0);
      client.deleteAsync(Loading.BANNERS.getLast()).join();
      assertThatThrownBy(loader.openIfWhole()::join).hasMessageContaining("lost");
      cli.run("get", "ada").fails(3, "closed");
    }
  }

  @Test
  void anImportThatKnowsOnlyTheControllersWaitsForTheFirstCacheServer() {
    Object controller = cluster.addresses(Role.CONTROLLER).getFirst();
    cluster.nodes(Role.CACHE).forEach(LocalNode::kill);
    CompletableFuture<Cli.Result> job =
        CompletableFuture.supplyAsync(() ->
            Cli.rangefence()
                .reading(GRANTS.getBytes(UTF_8))
                .run(
                    "import",
                    "--connect",
                    controller,
                    "--cluster",
                    cluster.name(),
                    "--timeout",
                    "2m"));
    Waiting.until(
        Duration.ofMinutes(1),
        () -> job.isDone() || cluster.admin().isCreated().exceptionally(_ -> false).join());
    cluster.nodes(Role.CACHE).forEach(LocalNode::start);

    job.join().exits(0);
    assertThat(cli.ok("get", "ada").out()).isEqualTo("editor");
  }

  @Test
  void aClusterThatIsCreatedWhileThePipeIsReadGetsNothing() throws IOException {
    Process job = cli.builder("import").start();
    try (Writer lines = job.outputWriter(UTF_8)) {
      // More than the buffers hold, so that the command has begun to read.
      lines.append(GRANTS).append("\n".repeat(1 << 18)).flush();
      cluster.found();
      cli.ok("delete", "ada");
    }

    assertThat(job.onExit().join().exitValue()).isEqualTo(3);
    cli.run("get", "ada").exits(1);
  }
}
