package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake gets a message that names it, and the cluster beside it loses nothing. */
class BadInputIT {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withCount(Role.CONTROLLER, 1)
              .withCount(Role.STORAGE, 1)
              .withCount(Role.CACHE, 1)
              .withCount(Role.GATEWAY, 0));

  @AutoClose private final ReservedPorts ports = ReservedPorts.any(2);
  @TempDir private Path folder;

  /** A node that is started through this has ports of its own. */
  private final Cli cli =
      Cli.on(CLUSTER)
          .with("RANGEFENCE_LISTEN", Address.loopback(ports.port(0)))
          .with("RANGEFENCE_HTTP", Address.loopback(ports.port(1)))
          .with("RANGEFENCE_CONTROLLERS", CLUSTER.node("controller-1").address());

  @BeforeAll
  static void writeAKey() {
    Cli.on(CLUSTER).ok("put", "precious", "intact");
  }

  @AfterAll
  static void theKeyIsStillThere() {
    Cli cli = Cli.on(CLUSTER);
    cli.ok("cluster", "down");
    cli.run("get", "precious").fails(3, "is down");
    cli.ok("cluster", "up");
    assertThat(cli.ok("get", "precious").out()).isEqualTo("intact");
  }

  @Test
  void wrongFlags() {
    cli.run("get", "k", "--jsno").fails(2, "--jsno", "--help");
    cli.run("put", "k", "v", "--timeout", "5").fails(2, "such as 500ms");
    cli.run("get", "k", "--connect", "nonsense").fails(2, "HOST:PORT");
    cli.run("get", "k", "--dir", folder).fails(2, "no cluster", "cluster up");
    cli.run("controller", "--data", folder, "--lease-term", "13s").fails(2, "12 s");
    cli.run("storage").fails(2, "--data");
    cli.run("cluster", "up", "--faults").fails(2, "--faults");
    cli.run("cluster", "up", "--set", "cache.memroy=1g").fails(2, "memroy");
    cli.run("fault", "drop-guards").fails(2, "--faults");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBusyPort() {
    Address taken = CLUSTER.node("cache-1").address();
    cli.run("cache", "--listen", taken).fails(3, taken.toString(), "in use");
    cli.run("cluster", "up", "--dir", folder, "--port", taken.port())
        .fails(3, "port " + taken.port());
    assertThat(LocalCluster.existsIn(folder)).isFalse();
  }

  @Test
  void aFolderThatIsNotThisNodes() throws IOException {
    LocalNode storage = CLUSTER.node("storage-1");
    cli.run("storage", "--data", storage.dataFolder()).fails(3, "another process");

    storage.stop();
    cli.run("storage", "--data", storage.dataFolder())
        .fails(3, "belongs to the cluster", CLUSTER.name());
    CLUSTER.up();

    Files.writeString(folder.resolve("thesis.txt"), "the only copy");
    cli.run("storage", "--data", folder).fails(3, "holds other files");
  }

  @Test
  void aNodeFromAnotherCluster() {
    cli.run("cache", "--cluster", "elsewhere").fails(3, "'elsewhere'", CLUSTER.name());
  }

  @Test
  void anAddressBeyondLoopbackWithoutCertificates() {
    Address everywhere = new Address("0.0.0.0", ports.port(0));
    cli.run("cache", "--listen", everywhere, "--advertise", Address.loopback(ports.port(0)))
        .fails(2, "without certificates");
    cli.run("gateway").fails(2, "needs --plain-writes");
    cli.run("gateway", "--plain-writes", "none", "--http", everywhere)
        .fails(2, "without certificates");
  }

  @Test
  void garbledBytesEndTheirConnectionOnly() throws IOException {
    byte[] noise = new byte[4096];
    new Random(1).nextBytes(noise);
    for (LocalNode node : CLUSTER.nodes()) {
      long pid = node.pid().orElseThrow();
      try (Socket socket = new Socket(node.address().host(), node.address().port())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(noise);
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        assertThat(reset).hasMessageContaining("reset");
      }
      assertThat(node.pid()).hasValue(pid);
    }
    cli.ok("get", "precious");
  }

  @Test
  void noJdk25() {
    cli.with("RANGEFENCE_JAVA_HOME", folder).run("status").fails(2, "JDK 25");
  }

  @Test
  void flagsWinOverTheEnvironmentAndThatOverTheFile() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("conf"),
            "\uFEFF# ours\r\n\r\nCluster = from-file\r\nlease_term = 4s\r\n");
    Cli configured = cli.with("RANGEFENCE_CONFIG", file);
    configured.run("cache").fails(3, "'from-file'");
    configured.with("RANGEFENCE_CLUSTER", "from-env").run("cache").fails(3, "'from-env'");
    configured
        .with("RANGEFENCE_CLUSTER", "from-env")
        .run("cache", "--cluster", "from-flag")
        .fails(3, "'from-flag'");

    Files.writeString(file, "name = a\nmemroy = 1g\n");
    configured.run("cache").fails(2, "line 2", "memroy");
    Files.writeString(file, "memory = lots\n");
    configured.run("cache").fails(2, "line 1", "'lots'");
  }
}
