package dev.rangefence.launcher;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Loads the classes that servers need until they serve, for the start script to archive. It runs a
 * cluster of one node of each role in this process, with TLS, in a folder that the script has given
 * certificates and later deletes.
 */
final class ServerRehearsal {
  private static final int CONTENDED_ROUNDS = 5;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Path folder = Path.of(System.getProperty("java.io.tmpdir"));
  private final String controller = freeAddress();
  private final String cache = freeAddress();

  private ServerRehearsal() throws IOException {}

  static void main() throws IOException {
    new ServerRehearsal().run();
    // An exit would wait for the nodes to drain.
    Runtime.getRuntime().halt(0);
  }

  private void run() throws IOException {
    start(
        "controller",
        controller,
        "--data",
        path("controller"),
        "--initial-storage",
        "1",
        "--ranges",
        "8");
    start("storage", freeAddress(), "--data", path("storage"));
    start("cache", cache, "--memory", "16m");
    Security admin = new TlsFolder(folder.resolve("keys/clients/admin")).forClient();
    create(admin);
    try (RangefenceClient client =
        RangefenceClient.builder(cache).security(admin).writeTimeout(PATIENCE).build()) {
      client
          .putAsync(Key.of("key"), Bytes.utf8("value"))
          .thenCompose(_ -> client.getAllAsync(List.of(Key.of("key"), Key.of("absent"))))
          .exceptionally(_ -> List.of())
          .join();
      contend(client);
    }
  }

  /** Or a server's first spell of writes would load classes while readers wait. */
  private static void contend(RangefenceClient client) {
    List<Key> keys = List.of(Key.of("key"), Key.of("other"));
    for (int round = 0; round < CONTENDED_ROUNDS; round++) {
      CompletableFuture<?> writes =
          CompletableFuture.allOf(
              Stream.concat(keys.stream(), keys.stream())
                  .map(key -> client.putAsync(key, Bytes.utf8("value")))
                  .toArray(CompletableFuture<?>[]::new));
      while (!writes.isDone()) {
        client.getAllAsync(keys).exceptionally(_ -> List.of()).join();
      }
      if (writes.isCompletedExceptionally()) {
        return;
      }
    }
  }

  private void create(Security security) {
    Network network = new NettyNetwork(new Identity("", "admin", Role.CLIENT), security);
    try (Loops loops = new Loops("admin", 1);
        AdminClient admin =
            new AdminClient(network, loops.list().getFirst(), List.of(Address.parse(controller)))) {
      admin.create(false).exceptionally(_ -> null).join();
    }
  }

  private void start(String role, String address, String... flags) throws IOException {
    List<String> words =
        new ArrayList<>(List.of(role, "--listen", address, "--http", freeAddress()));
    words.addAll(List.of("--controllers", controller, "--tls", path("keys/" + role)));
    words.addAll(List.of(flags));
    Thread.ofPlatform().daemon().start(() -> ServerMain.run(words));
  }

  private static String freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Address.loopback(socket.getLocalPort()).toString();
    }
  }

  private String path(String name) {
    return folder.resolve(name).toString();
  }
}
