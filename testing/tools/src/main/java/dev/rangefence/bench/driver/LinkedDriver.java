package dev.rangefence.bench.driver;

import static java.util.stream.Collectors.joining;

import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.net.Loops;
import dev.rangefence.node.PortClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The cluster's cache servers, all inside the generator. A client that is none of them plays the
 * front end, and hands each query to the owner of its first key. That server reads the other keys
 * from its peers, or from its copies. As with the plain client, the application has a loop for each
 * core, on which its clients run too.
 */
public final class LinkedDriver implements Driver {
  /** The server that {@link #crashServer} stops. */
  public static final String VICTIM = nameOf(0);

  private final Traffic traffic;
  private final PortClaim ports;
  private final Loops loops = new Loops("client", Runtime.getRuntime().availableProcessors());
  private final List<LinkedCache> servers = new ArrayList<>();
  private final Map<String, LinkedCache> alive = new ConcurrentHashMap<>();
  private final RangefenceClient frontEnd;
  private final LongAdder reads = new LongAdder();

  LinkedDriver(Setup setup, Traffic traffic) {
    this.traffic = traffic;
    int count = setup.linkedServers();
    long copyBytes = setup.copyBytes() * setup.traffic().clients() / count;
    String controllers =
        setup.endpoint().servers().stream().map(Address::toString).collect(joining(","));
    ports = PortClaim.any(count);
    List<Address> addresses = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      addresses.add(Address.loopback(ports.port(i)));
      servers.add(
          LinkedCache.builder(nameOf(i), addresses.getLast().toString())
              .memoryBytes(setup.linkedBytes())
              .threads(1)
              .client(client ->
                  client.loop(loops.next()).copies(setup.copies()).copyMemoryBytes(copyBytes))
              .join(controllers));
      alive.put(nameOf(i), servers.getLast());
    }
    frontEnd = RangefenceClient.builder(addresses).name("front-end").build();
  }

  private static String nameOf(int server) {
    return "bench-" + server;
  }

  /**
   * While the owner is dead, as a front end would learn by a refused connection, another serves.
   */
  private LinkedCache ownerOf(Key key) {
    LinkedCache owner = frontEnd.locate(key).map(found -> alive.get(found.name())).orElse(null);
    if (owner != null) {
      return owner;
    }
    return servers.get(
        servers.size() - 1 - Math.floorMod(key.position(), Math.max(1, alive.size())));
  }

  @Override
  public LoadClient connect() {
    return new Application();
  }

  @Override
  public void crashServer() {
    alive.remove(VICTIM);
    servers.getFirst().stopServer();
  }

  @Override
  public Map<Count, Long> totals() {
    List<ClientStats> remote = servers.stream().map(LinkedCache::stats).toList();
    long revalidated = remote.stream().mapToLong(ClientStats::revalidated).sum();
    long sentWhole = remote.stream().mapToLong(ClientStats::sentWhole).sum();
    return Map.of(
        Count.READS_LOCAL,
        reads.sum() - sentWhole - revalidated,
        Count.READS_REVALIDATED,
        revalidated);
  }

  @Override
  public void close() {
    frontEnd.close();
    ports.close(); // The servers end with the process, since they have no peer to drain to.
  }

  private final class Application implements LoadClient {
    private final Loop loop = loops.next();

    @Override
    public void drive(Pacer pacer) {
      RangefenceLoadClient.drive(pacer, loop);
    }

    @Override
    public void read(Query query) {
      Key[] keys = RangefenceLoadClient.keys(query, traffic);
      reads.add(keys.length);
      RangefenceLoadClient.read(ownerOf(keys[0]), keys, query);
    }

    @Override
    public void write(Write write) {
      Key key = Key.wrap(traffic.name(write.key()));
      RangefenceWrites.send(ownerOf(key), key, write);
    }

    @Override
    public void writeTogether(List<Write> writes) {
      RangefenceWrites.sendTogether(
          ownerOf(Key.wrap(traffic.name(writes.getFirst().key()))), traffic, writes);
    }

    @Override
    public void close() {}
  }
}
