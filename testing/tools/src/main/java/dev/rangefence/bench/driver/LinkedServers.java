package dev.rangefence.bench.driver;

import static java.util.stream.Collectors.joining;

import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.net.Loops;
import dev.rangefence.node.ReservedPorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The cluster's cache servers, all inside the generator, where they run until the process ends. A
 * client that is none of them plays the front end. The application has a loop for each core, on
 * which the servers' clients run too.
 */
public final class LinkedServers {
  /** The server that {@link #crash} stops. */
  public static final String VICTIM = nameOf(0);

  private final ReservedPorts ports;
  private final Loops loops = new Loops("client", Runtime.getRuntime().availableProcessors());
  private final List<LinkedCache> servers = new ArrayList<>();
  private final Map<String, LinkedCache> alive = new ConcurrentHashMap<>();
  private final RangefenceClient frontEnd;

  LinkedServers(Setup setup) {
    int count = setup.linkedServers();
    long copyBytes = setup.application().room() * setup.traffic().clients() / count;
    String controllers =
        setup.endpoint().servers().stream().map(Address::toString).collect(joining(","));
    ports = ReservedPorts.any(count);
    List<Address> addresses = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      addresses.add(Address.loopback(ports.port(i)));
      servers.add(
          LinkedCache.builder(nameOf(i), addresses.getLast().toString())
              .memoryBytes(setup.linkedBytes())
              .threads(1)
              .client(client ->
                  client
                      .loop(loops.next())
                      .copies(setup.application().copies())
                      .copyMemoryBytes(copyBytes))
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
  LinkedCache ownerOf(Key key) {
    LinkedCache owner = frontEnd.locate(key).map(found -> alive.get(found.name())).orElse(null);
    if (owner != null) {
      return owner;
    }
    return servers.get(
        servers.size() - 1 - Math.floorMod(key.position(), Math.max(1, alive.size())));
  }

  Loop nextLoop() {
    return loops.next();
  }

  void crash() {
    alive.remove(VICTIM);
    servers.getFirst().stopServer();
  }

  /** Of the keys that each has read from the others. */
  List<ClientStats> stats() {
    return servers.stream().map(LinkedCache::stats).toList();
  }
}
