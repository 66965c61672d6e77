package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Library;
import dev.rangefence.core.Address;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.postgres.LocalPostgres;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Starts the systems that Rangefence is compared with, each set up to do its best. */
public final class Peers {
  static final String VALKEY = "valkey-server";
  private static final String MEMCACHED = "memcached";

  private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  /** Whether a peer's links have TLS, and from which library. */
  public record Tls(boolean wanted, OpenSsl library) {}

  private interface Starter {
    void start(PeerProcesses peer, Address address) throws IOException;
  }

  private Peers() {}

  /**
   * A process for each core, with no I/O threads, which are slower, and nothing saved.
   *
   * @param memoryBytes the limit of each, or 0 for none
   * @param launcher the words to put before its command
   */
  public static Deployment valkey(
      Cores cores, Library library, long memoryBytes, Tls tls, List<String> launcher)
      throws IOException {
    return start(
        library,
        cores.serverCount(),
        tls,
        (peer, address) -> {
          List<String> command =
              words(
                  Cores.pinTo(cores.servers()),
                  "env",
                  "MALLOC_CONF=thp:always",
                  "JE_MALLOC_CONF=thp:always",
                  VALKEY,
                  "--disable-thp",
                  "no",
                  "--bind",
                  address.host(),
                  tls.wanted() ? "--tls-port" : "--port",
                  address.port(),
                  "--save",
                  "",
                  "--appendonly",
                  "no",
                  "--maxmemory",
                  memoryBytes,
                  "--maxmemory-policy",
                  memoryBytes == 0 ? "noeviction" : "allkeys-lfu",
                  "--tracking-table-max-keys",
                  0);
          command.addAll(0, launcher);
          TlsFolder keys = peer.certificates();
          if (keys != null) {
            command.addAll(List.of("--port", "0", "--tls-auth-clients", "no"));
            command.addAll(List.of("--tls-cert-file", keys.certificate().toString()));
            command.addAll(List.of("--tls-key-file", keys.key().toString()));
          }
          peer.start(command, () -> accepts(address));
        });
  }

  /** A thread for each core. The threads and the memory are divided among {@code processes}. */
  public static Deployment memcached(
      Cores cores, int processes, long memoryBytes, Tls tls, List<String> launcher)
      throws IOException {
    return start(
        Library.MEMCACHED,
        processes,
        tls,
        (peer, address) -> {
          List<String> command =
              words(
                  Cores.pinTo(cores.servers()),
                  MEMCACHED,
                  "--listen=" + address.host(),
                  "--port=" + address.port(),
                  "--threads=" + cores.serverCount() / processes,
                  "--memory-limit=" + Math.max(64, (memoryBytes / processes) >> 20),
                  "--max-item-size=17m",
                  "--conn-limit=4096",
                  "--user=nobody",
                  // That thread took 11 to 45% of its CPU, to keep an order that eviction can do
                  // without.
                  "--extended=no_lru_maintainer");
          command.addAll(0, launcher);
          TlsFolder keys = peer.certificates();
          if (keys != null) {
            command.add("--enable-ssl");
            command.add(
                "--extended=ssl_chain_cert=%s,ssl_key=%s"
                    .formatted(keys.certificate(), keys.key()));
            // In KB. With the default of 16, a large value takes several system calls.
            command.add("--extended=ssl_wbuf_size=256");
          }
          if (hasHugePages()) {
            command.add("--enable-largepages");
          }
          peer.start(command, () -> accepts(address));
        });
  }

  /** All the data in its buffers, and commits that do not wait for the disk. */
  public static Deployment postgres(Cores cores, long dataBytes, int clients) throws IOException {
    return start(
        Library.JDBC,
        1,
        new Tls(false, new OpenSsl(null)),
        (peer, address) -> {
          var server =
              LocalPostgres.start(
                  peer.folder().resolve("postgres"),
                  address.port(),
                  Cores.pinTo(cores.servers()),
                  "max_connections=" + (clients + 20),
                  "shared_buffers=" + (256 + 2 * dataBytes / (1 << 20)) + "MB",
                  "synchronous_commit=off",
                  "full_page_writes=off",
                  "max_wal_size=8GB",
                  "jit=off");
          peer.adopt(server.pid(), server::close);
        });
  }

  public static boolean hasValkey() {
    return onPath(VALKEY);
  }

  public static boolean hasMemcached() {
    return onPath(MEMCACHED);
  }

  /** They made memcached a quarter faster, but it refuses to start if it cannot have them. */
  private static boolean hasHugePages() throws IOException {
    return Files.exists(HUGE_PAGES) && !Files.readString(HUGE_PAGES).contains("[never]");
  }

  static boolean onPath(String program) {
    return find(program).isPresent();
  }

  static Optional<Path> find(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static Deployment start(Library library, int servers, Tls tls, Starter starter)
      throws IOException {
    var peer = new PeerProcesses(library, servers, tls);
    try {
      for (Address address : peer.endpoint().servers()) {
        starter.start(peer, address);
      }
      return peer;
    } catch (IOException | RuntimeException e) {
      peer.close();
      throw e;
    }
  }

  private static boolean accepts(Address address) {
    try (var socket = new Socket(address.host(), address.port())) {
      return socket.isConnected();
    } catch (IOException notYet) {
      return false;
    }
  }

  private static List<String> words(List<String> prefix, Object... words) {
    List<String> command = new ArrayList<>(prefix);
    for (Object word : words) {
      command.add(word.toString());
    }
    return command;
  }
}
