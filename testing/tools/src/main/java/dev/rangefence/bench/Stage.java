package dev.rangefence.bench;

import dev.rangefence.bench.check.Ledger;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Generators;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.driver.Application;
import dev.rangefence.bench.driver.Application.Caller;
import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Clients;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.client.Copies;
import dev.rangefence.core.link.Role;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/** The systems that are up together, and the clients that have been set on them. */
final class Stage implements AutoCloseable {
  /** As many as a servlet container has. All clients share them. */
  private static final int POOL_THREADS = 256;

  private static final long BASE_HEAP_BYTES = 1536L << 20;
  private static final long LEAST_HEAP_BYTES = 768L << 20;

  /**
   * A system, and the way in to it. A peer takes that way only if it is of a form that is alike.
   */
  record Entrant(Contender contender, Deployment system, Interface reachedBy, Copies copies) {}

  private record Keys(Deployment system, long seed) {}

  private final Cores cores;
  private final SystemOptions options;
  private final RunOptions runOptions;
  private final PrintWriter progress;
  private final Map<Keys, Path> ledgers = new HashMap<>();
  private final Map<Entrant, Generators> clients = new HashMap<>();
  private final Deque<Closeable> toClose = new ArrayDeque<>();

  Stage(Cores cores, SystemOptions options, RunOptions runOptions, PrintWriter progress) {
    this.cores = cores;
    this.options = options;
    this.runOptions = runOptions;
    this.progress = progress;
  }

  /** Takes charge of closing a system. */
  synchronized Deployment keep(Deployment system) {
    toClose.push(system::close);
    return system;
  }

  synchronized Generators keep(Generators generators) {
    toClose.push(generators::close);
    return generators;
  }

  /** All clients of one system that have the same keys check their answers against one ledger. */
  synchronized Path ledger(Deployment system, TrafficSpec traffic) throws IOException {
    Keys keys = new Keys(system, traffic.seed());
    Path known = ledgers.get(keys);
    if (known != null) {
      return known;
    }
    Path file = Ledger.newFile();
    toClose.push(() -> Files.delete(file));
    ledgers.put(keys, file);
    return file;
  }

  /** Sets new clients on a system. An entrant that has had some keeps its processes. */
  Run enter(Entrant entrant, TrafficSpec traffic, Dataset data) throws IOException {
    List<Setup> setups = setups(entrant, traffic, data);
    Generators generators = clients.get(entrant);
    if (generators == null) {
      generators = keep(new Generators(setups, cores, options.jvmOptions(Role.CLIENT)));
      clients.put(entrant, generators);
    } else {
      generators.replace(setups);
    }
    return new Run(
        entrant.contender(),
        entrant.system(),
        generators::run,
        runOptions,
        traffic.seed(),
        progress);
  }

  /** Ends an entrant's processes. Its system stays up, with its data. */
  void dismiss(Entrant entrant) throws IOException {
    Generators generators = clients.remove(entrant);
    if (generators != null) {
      generators.close();
    }
  }

  private List<Setup> setups(Entrant entrant, TrafficSpec traffic, Dataset data)
      throws IOException {
    boolean ours = entrant.contender() == Contender.RANGEFENCE;
    Endpoint endpoint =
        entrant.reachedBy() == Interface.GATEWAY && entrant.system() instanceof OwnCluster own
            ? own.gateways()
            : entrant.system().endpoint();
    int processes = options.clientProcesses(data, entrant.reachedBy());
    Caller caller =
        ours || entrant.contender().isAlike() ? entrant.reachedBy().caller : Caller.BATCHED;
    Application application =
        new Application(
            caller,
            caller == Caller.BLOCKING ? Math.max(1, POOL_THREADS / traffic.clients()) : 1,
            !ours && caller == Caller.PLAIN ? 1 : 0,
            entrant.copies(),
            data.copyBytes(),
            Math.max(LEAST_HEAP_BYTES, BASE_HEAP_BYTES / processes)
                + 3 * data.copyBytes() * data.clients() / processes,
            options.compression);
    Path ledger = ledger(entrant.system(), traffic);
    return IntStream.range(0, processes)
        .mapToObj(process ->
            new Setup(
                endpoint.evicting(!ours && options.cacheShare != null),
                traffic,
                new Clients(traffic.clients(), process, processes),
                ledger,
                application,
                options.linkedServers,
                options.memoryBytes(data, options.linkedServers)))
        .toList();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(toClose.toArray(Closeable[]::new));
  }
}
