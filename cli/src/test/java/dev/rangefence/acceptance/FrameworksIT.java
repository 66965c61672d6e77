package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The libraries work, with TLS, on the Netty and Micrometer that a framework's BOM chooses. */
@ParameterizedClass
@CsvSource({
  "org.springframework.boot, spring-boot-dependencies, 3.5.16, 4.1",
  "io.quarkus.platform, quarkus-bom, 3.27.0, 4.1",
  "io.netty, netty-bom, 4.2.21.Final, 4.2"
})
class FrameworksIT {
  private static final Path FIXTURE = Cli.CHECKOUT.resolve("cli/src/test/frameworks");
  private static final Cli JAVA = Cli.of(Path.of(System.getProperty("java.home"), "bin", "java"));

  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withTls());

  private final String group;
  private final String bom;
  private final String version;
  private final String netty;

  @TempDir private Path folder;

  FrameworksIT(String group, String bom, String version, String netty) {
    this.group = group;
    this.bom = bom;
    this.version = version;
    this.netty = netty;
  }

  @Test
  void theClientWritesAndReadsWithItsExportsAlone() throws IOException {
    TlsFolder user = CLUSTER.keyring().ofUser(Keyring.ADMIN);
    String jars = classPathOf("client");
    for (String[] place :
        new String[][] {
          {"--class-path", "java.base"}, {"--module-path", "dev.rangefence.client"}
        }) {
      Cli.Result result =
          JAVA.ok(
              place[0] + "=" + jars,
              "--add-modules=" + place[1],
              "--source=17",
              FIXTURE.resolve("application/ClientApplication.java"),
              CLUSTER.node("cache-1").address(),
              user.authority(),
              user.login().user(),
              user.login().secret());
      assertThat(result.out()).isEqualToIgnoringNewLines("3000000");
    }
  }

  @Test
  void aLinkedServerTakesRangesAndServesThem() throws IOException {
    try (ReservedPorts port = ReservedPorts.any(1)) {
      Cli.Result result =
          JAVA.ok(
              "--class-path=" + classPathOf("linked"),
              "--enable-native-access=ALL-UNNAMED",
              FIXTURE.resolve("application/LinkedApplication.java"),
              CLUSTER.node("controller-1").address(),
              CLUSTER.name(),
              CLUSTER.keyring().of(Role.CACHE).path(),
              Address.loopback(port.port(0)));
      assertThat(result.out()).isEqualToIgnoringNewLines("3000000");
    }
  }

  /** Has Maven resolve it, as it would for an application. Nothing is compiled. */
  private String classPathOf(String library) throws IOException {
    Path file = folder.resolve("classpath");
    Cli.of("mvn")
        .ok(
            "--batch-mode",
            "--quiet",
            "--file=" + FIXTURE,
            "--projects=application",
            "--also-make",
            "-Dquick",
            "-Dmaven.main.skip",
            "-Dmaven.resources.skip",
            "-Dbom.group=" + group,
            "-Dbom.artifact=" + bom,
            "-Dbom.version=" + version,
            "-Dlibrary=" + library,
            "-Dlibrary.version=" + System.getProperty("rangefence.version"),
            "-Dmdep.outputFile=" + file,
            "compile");
    String jars = Files.readString(file);
    assertThat(jars)
        .contains("netty-handler-" + netty)
        .doesNotContain("jedis", "picocli", "rocksdb");
    return jars;
  }
}
