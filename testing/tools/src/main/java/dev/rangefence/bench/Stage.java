package dev.rangefence.bench;

import dev.rangefence.bench.SystemOptions.Interface;
import dev.rangefence.bench.check.Ledger;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Generators;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.GeneratorMain.Caller;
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
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/** The systems that are up together for one traffic, and the clients that have been set on them. */
final class Stage implements AutoCloseable {
  /** Starts a system, or finds it. */
  interface Deployer {
    Deployment deploy(Contender contender) throws IOException;
  }

  private record Up(Deployment system, Path ledger) {}

  private final TrafficSpec traffic;
  private final Dataset data;
  private final Cores cores;
  private final SystemOptions options;
  private final Deployer deployer;
  private final PrintWriter progress;
  private final Map<Contender, Up> up = new EnumMap<>(Contender.class);
  private final Deque<Closeable> servers = new ArrayDeque<>();
  private final Deque<Closeable> clients = new ArrayDeque<>();

  Stage(
      TrafficSpec traffic,
      Dataset data,
      Cores cores,
      SystemOptions options,
      Deployer deployer,
      PrintWriter progress) {
    this.traffic = traffic;
    this.data = data;
    this.cores = cores;
    this.options = options;
    this.deployer = deployer;
    this.progress = progress;
  }

  /** Sets new clients on a system, which is started unless it is up. */
  Run enter(Contender contender, Interface reachedBy, Copies copies, RunOptions runOptions)
      throws IOException {
    Up target = up.get(contender);
    if (target == null) {
      Deployment system = deployer.deploy(contender);
      servers.push(system::close);
      Path ledger = Ledger.newFile();
      servers.push(() -> Files.delete(ledger));
      target = new Up(system, ledger);
      up.put(contender, target);
    }
    Generators generators =
        new Generators(
            setups(contender, target, reachedBy, copies), cores, options.jvmOptions(Role.CLIENT));
    clients.push(generators::close);
    return new Run(contender, target.system(), generators, runOptions, traffic.seed(), progress);
  }

  private List<Setup> setups(Contender contender, Up target, Interface reachedBy, Copies copies) {
    boolean ours = contender == Contender.RANGEFENCE;
    Endpoint endpoint =
        reachedBy == Interface.GATEWAY && target.system() instanceof OwnCluster own
            ? own.gateways()
            : target.system().endpoint();
    int processes = options.clientProcesses(data);
    return IntStream.range(0, processes)
        .mapToObj(process ->
            new Setup(
                endpoint
                    .evicting(!ours && options.cacheShare != null)
                    .compressing(contender.isCompressed()),
                traffic,
                new Clients(traffic.clients(), process, processes),
                target.ledger(),
                copies,
                data.copyBytes(),
                ours || contender.isAlike() ? reachedBy.caller : Caller.BATCHED,
                options.linkedServers,
                options.memoryBytes(data, options.linkedServers)))
        .toList();
  }

  /** Ends the clients so far. The systems stay up, with their data. */
  void dismissClients() throws IOException {
    Closeable[] all = clients.toArray(Closeable[]::new);
    clients.clear();
    IOUtils.close(all);
  }

  @Override
  public void close() throws IOException {
    clients.addAll(servers);
    dismissClients();
  }
}
