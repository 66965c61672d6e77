package dev.rangefence.cli;

import dev.rangefence.cluster.PortClaim;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the classes that servers need until they serve, for the launcher to archive. It runs a
 * cluster of one node of each role in this process, with TLS, in a temporary folder that the
 * launcher deletes.
 */
final class ServerRehearsal {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Path folder;
  private final PortClaim ports;
  private int portsUsed;

  private ServerRehearsal(Path folder, PortClaim ports) {
    this.folder = folder;
    this.ports = ports;
  }

  static void main() throws IOException {
    try (PortClaim ports = PortClaim.any(6)) {
      new ServerRehearsal(Files.createTempDirectory("rehearsal"), ports).run();
    }
    // An exit would wait for the nodes to drain.
    Runtime.getRuntime().halt(0);
  }

  private void run() {
    Main.run(List.of("certs", path("keys")));
    start("controller", "--data", path("controller"), "--initial-storage", "1", "--ranges", "8");
    start("storage", "--data", path("storage"));
    start("cache", "--memory", "16m");
    List<String> admin =
        List.of("--connect", address(0), "--credentials", path("keys/clients/admin"));
    Waiting.until(PATIENCE, () -> command(admin, "put", "key", "value") == 0);
    command(admin, "get", "key", "--timeout", "1s");
    command(admin, "get", "absent", "--timeout", "1s");
  }

  private void start(String role, String... flags) {
    List<String> words = new ArrayList<>(List.of(flags));
    words.addAll(List.of("--listen", address(portsUsed++), "--http", address(portsUsed++)));
    words.addAll(List.of("--controllers", address(0), "--tls", path("keys/" + role)));
    Thread.ofPlatform().daemon().start(() -> command(words, role));
  }

  private static int command(List<String> flags, String... words) {
    List<String> all = new ArrayList<>(List.of(words));
    all.addAll(flags);
    return Main.run(all);
  }

  private String address(int number) {
    return Address.loopback(ports.port(number)).toString();
  }

  private String path(String name) {
    return folder.resolve(name).toString();
  }
}
