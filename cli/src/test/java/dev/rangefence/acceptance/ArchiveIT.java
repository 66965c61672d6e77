package dev.rangefence.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.node.ReservedPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive, unpacked outside the checkout and used as the docs say. */
class ArchiveIT {
  @TempDir private static Path root;
  private static Path home;

  @TempDir private Path folder;
  @AutoClose private final ReservedPorts ports = ReservedPorts.any(50);
  private final List<Process> nodes = new ArrayList<>();
  private final Cli cli = Cli.of(root.resolve("rangefence"));

  @BeforeAll
  static void unpack() throws IOException {
    home = Files.createDirectory(root.resolve("a folder with spaces"));
    // A later release has been here, and every test must pass beside what it has left.
    Files.createFile(Files.createDirectory(home.resolve("lib")).resolve("rangefence-server-9.jar"));
    Cli.of("tar")
        .ok("-xzf", System.getProperty("rangefence.archive"), "-C", home, "--strip-components=1");
    Files.createSymbolicLink(root.resolve("rangefence"), home.resolve("bin/rangefence"));
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  /** The scripts of 0.4.0 and earlier run the last jar of that name, whatever its release. */
  @Test
  void anEarlierReleaseThatIsUnpackedOverThisOneFindsNoJarOfItToRun() {
    assertThat(home.resolve("lib")).isDirectoryNotContaining("glob:**/rangefence-launcher-*.jar");
  }

  @Test
  void theArchiveIsSmallAndHoldsNoToolJournalOrTest() throws IOException {
    Path archive = Path.of(System.getProperty("rangefence.archive"));

    assertThat(Files.size(archive)).isLessThan(60_000_000);
    assertThat(Cli.of("tar").ok("-tzf", archive).out().lines())
        .noneMatch(name -> name.matches(".*/(journal/|tests?/|rangefence-tools|jedis|lettuce).*"));
    assertThat(cli.run("bench", "catalog").err()).contains("rangefence-tools");
  }

  @Test
  void rocksDbComesForLinuxOnTwoProcessors() throws IOException {
    try (JarFile jar = new JarFile(jarsOf(home, "rocksdbjni-.*").getFirst().toFile())) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.startsWith("lib")))
          .containsExactlyInAnyOrder("librocksdbjni-linux64.so", "librocksdbjni-linux-aarch64.so");
    }
  }

  @Test
  void theArchiveHasEachJarThatAServerNamesAndANoticeOfEach() throws IOException {
    assertThat(classPathOf(home, "rangefence-server")).isNotEmpty().allMatch(Files::exists);
    assertNoticesAreWhole(home);
  }

  @Test
  void theArchiveOfTheToolsRunsBenchAndVerify() throws IOException {
    Cli.of("tar")
        .ok("-xzf", System.getProperty("rangefence.tools"), "-C", folder, "--strip-components=1");
    Cli tools = Cli.of(folder.resolve("bin/rangefence"));

    assertThat(classPathOf(folder, "rangefence-tools")).isNotEmpty().allMatch(Files::exists);
    assertThat(tools.ok("--help").out()).contains("bench", "verify");
    assertThat(tools.ok("verify", "--help").out()).contains("--seed");
    assertNoticesAreWhole(folder);
  }

  private static void assertNoticesAreWhole(Path installation) throws IOException {
    String notices = Files.readString(installation.resolve("THIRD-PARTY.txt"));
    assertThat(jarsOf(installation, "(?!rangefence).*\\.jar"))
        .isNotEmpty()
        .map(jar -> jar.getFileName().toString().replaceFirst("-\\d.*", ""))
        .allMatch(artifact -> notices.contains(":" + artifact + ":"));
  }

  /** The JVM passes over a missing one in silence. */
  private static List<Path> classPathOf(Path installation, String artifact) throws IOException {
    String name = artifact + "-" + System.getProperty("rangefence.version") + ".jar";
    Path file = installation.resolve("lib").resolve(name);
    try (JarFile jar = new JarFile(file.toFile())) {
      String names = jar.getManifest().getMainAttributes().getValue("Class-Path");
      return Stream.of(names.split(" ", -1)).map(file::resolveSibling).toList();
    }
  }

  private static List<Path> jarsOf(Path installation, String names) throws IOException {
    try (Stream<Path> jars = Files.list(installation.resolve("lib"))) {
      return jars.filter(jar -> jar.getFileName().toString().matches(names)).toList();
    }
  }

  @Test
  void theExampleNeedsOnlyTheClientAndJava17() throws IOException {
    Cli local = cli.with("RANGEFENCE_DIR", folder.resolve("cluster"));
    local.ok("cluster", "up", "--port", ports.port(0));
    try {
      Path jdk = Path.of(System.getProperty("java.home"), "bin");
      Path source = home.resolve("examples/java-client/src/main/java/example/Permissions.java");
      Cli.of(jdk.resolve("javac")).ok("--release", 17, "-cp", clientJars(), "-d", folder, source);
      String cacheServer =
          local
              .ok("status", "--json")
              .json()
              .get("nodes")
              .valueStream()
              .filter(node -> node.get("role").asText().equals("cache"))
              .findAny()
              .orElseThrow()
              .get("address")
              .asText();

      String classes = clientJars() + File.pathSeparator + folder;
      assertThat(
              Cli.of(jdk.resolve("java"))
                  .ok("-cp", classes, "example.Permissions", cacheServer)
                  .out())
          .contains("allowed 1000 times", "after the revocation, allowed: false");
    } finally {
      local.ok("cluster", "down");
    }
  }

  private static String clientJars() throws IOException {
    return jarsOf(home, "(rangefence-(client|wire)|netty|hash4j|lz4-java|jspecify)-.*").stream()
        .map(Path::toString)
        .collect(joining(File.pathSeparator));
  }

  /** The steps of docs/deployment.md, with loopback for each machine. */
  @Test
  void nodesStartedByHandFormAClusterUnderTls() throws IOException {
    Path keyring = folder.resolve("keyring");
    cli.ok("certs", keyring, "--hosts", "m1,*.example.com,10.0.0.5");
    String controllers = address(0) + "," + address(1) + "," + address(2);
    Path config =
        Files.writeString(
            folder.resolve("rangefence.conf"),
            "cluster = production\ncontrollers = " + controllers + "\nmemory = 64m\n");
    for (String role : List.of("controller", "storage", "cache")) {
      for (int i = 1; i <= 3; i++) {
        String name = role + "-" + i;
        nodes.add(
            cli.with("RANGEFENCE_TLS", keyring.resolve(role))
                .with("RANGEFENCE_DATA", folder.resolve(name))
                .with("RANGEFENCE_JAVA_OPTS", "-Djava.io.tmpdir=" + folder)
                .builder(
                    role,
                    "--config",
                    config,
                    "--name",
                    name,
                    "--listen",
                    address(nodes.size()),
                    "--http",
                    address(10 + nodes.size()))
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(name + ".log").toFile())
                .start());
      }
    }
    Cli admin =
        cli.with("RANGEFENCE_CONNECT", controllers)
            .with("RANGEFENCE_CREDENTIALS", keyring.resolve("clients/admin"));
    Waiting.until(
        Duration.ofMinutes(2), () -> admin.run("status").err().contains("rangefence create"));
    admin.ok("create");
    Waiting.until(Duration.ofMinutes(2), () -> admin.run("put", "greeting", "hello").exit() == 0);
    Waiting.until(
        Duration.ofMinutes(1), () -> admin.run("move", "greeting", "--to", "cache-3").exit() == 0);
    assertThat(admin.ok("get", "greeting").out()).isEqualTo("hello");

    Process owner = nodes.getLast();
    owner.destroy();
    assertThat(owner.onExit().join().exitValue()).isZero();
    assertThat(admin.ok("range", "list").out()).doesNotContain("cache-3");
    assertThat(admin.ok("get", "greeting").out()).isEqualTo("hello");
  }

  private Address address(int index) {
    return Address.loopback(ports.port(index));
  }
}
