package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.Library;
import dev.rangefence.bench.load.Count;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** A peer's server processes, with their ports and folder. They do not outlive this process. */
final class PeerProcesses implements Deployment {
  private static final Duration START_LIMIT = Duration.ofSeconds(60);

  private final Library library;
  private final List<String> launcher;
  private final ReservedPorts ports;
  private final List<Address> addresses;
  private final Path folder;
  private final @Nullable TlsFolder certificates;
  private final List<Long> pids = new CopyOnWriteArrayList<>();
  private final List<Runnable> stops = new CopyOnWriteArrayList<>();
  private final Thread cleanUp = new Thread(this::stop);

  PeerProcesses(Library library, int servers, Peers.Tls tls) throws IOException {
    launcher = tls.wanted() ? tls.library().prefix() : List.of();
    this.library = library;
    ports = ReservedPorts.any(servers);
    addresses = IntStream.range(0, servers).mapToObj(i -> Address.loopback(ports.port(i))).toList();
    folder = Files.createTempDirectory("rangefence-peer-");
    Runtime.getRuntime().addShutdownHook(cleanUp);
    Keyring keyring = new Keyring(folder.resolve("tls"));
    if (tls.wanted()) {
      keyring.issueCertificates(List.of(), Keyring.DEFAULT_LIFE);
    }
    certificates = tls.wanted() ? keyring.of(Role.CACHE) : null;
  }

  @Nullable TlsFolder certificates() {
    return certificates;
  }

  Path folder() {
    return folder;
  }

  /** Starts a server, and waits until it is ready. */
  void start(List<String> command, BooleanSupplier ready) throws IOException {
    Path log = folder.resolve(pids.size() + ".log");
    Process process =
        new ProcessBuilder(Stream.concat(launcher.stream(), command.stream()).toList())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    adopt(process.pid(), () -> process.destroyForcibly().onExit().join());
    if (!Waiting.until(START_LIMIT, () -> !process.isAlive() || ready.getAsBoolean())
        || !process.isAlive()) {
      throw new ClusterException(String.join(" ", command) + " failed:\n" + Files.readString(log));
    }
  }

  /** Takes charge of a server that is running. */
  void adopt(long pid, Runnable stop) {
    pids.add(pid);
    stops.add(stop);
  }

  @Override
  public Endpoint endpoint() {
    return new Endpoint(library, addresses, certificates == null ? null : certificates.path());
  }

  @Override
  public Map<Count, Long> totals() {
    return Map.of(Count.CACHE_CPU_NANOS, Usage.cpuNanos(pids));
  }

  @Override
  public List<Long> serverPids() {
    return List.copyOf(pids);
  }

  @Override
  public long peakResidentBytes() {
    return Usage.peakResidentBytes(pids);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    stop();
  }

  private void stop() {
    stops.forEach(Runnable::run);
    ports.close();
    try {
      PathUtils.deleteDirectory(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
