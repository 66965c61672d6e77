package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.load.Clients;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.Generator;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.core.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The process that plays the application. It reads {@link Setup}s and {@link Step}s as lines of
 * JSON, and answers each step with its measurement. A process of its own for each system means that
 * its CPU time is the clients' alone, and that no system inherits another's compiled code or heap.
 */
public final class GeneratorMain {
  /**
   * New clients, in place of any earlier ones. Linked servers stay as the first one started them.
   *
   * @param ledger the file in which all processes of this system note their writes
   * @param linkedBytes the memory of each linked cache server
   */
  public record Setup(
      Endpoint endpoint,
      TrafficSpec traffic,
      Clients clients,
      Path ledger,
      Application application,
      int linkedServers,
      long linkedBytes) {}

  /** What it says when a step can begin. It then waits for a line. */
  public static final String READY = "ready";

  private @Nullable LinkedServers linked;

  private GeneratorMain() {}

  static void main() throws IOException, InterruptedException {
    // Orders are only read between steps, so the pipe's end alone would not stop a long one.
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
    var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var process = new GeneratorMain();
    String setup = orders.readLine();
    while (setup != null) {
      setup = process.play(setup, orders);
    }
    System.exit(0);
  }

  /** Carries out steps. Returns the setup that follows them, if any does. */
  private @Nullable String play(String setupLine, BufferedReader orders)
      throws IOException, InterruptedException {
    var json = new ObjectMapper();
    Setup setup = json.readValue(setupLine, Setup.class);
    Traffic traffic = setup.traffic().build();
    try (var generator =
        new Generator(
            driver(setup, traffic),
            traffic,
            setup.traffic().share(),
            setup.clients(),
            setup.ledger(),
            line -> System.err.println("    " + line))) {
      String order = orders.readLine();
      for (; order != null && !json.readTree(order).has("endpoint"); order = orders.readLine()) {
        Step step = json.readValue(order, Step.class);
        System.out.println(json.writeValueAsString(generator.run(step, () -> awaitOthers(orders))));
      }
      return order;
    }
  }

  private static void awaitOthers(BufferedReader orders) {
    System.out.println(READY);
    if (orders.lines().findFirst().isEmpty()) {
      System.exit(1);
    }
  }

  /** Unless its callers block, a peer's client pipelines all the queries that are due. */
  private static Driver calledAs(Setup setup, Driver peer) {
    return switch (setup.application().caller()) {
      case BLOCKING -> () -> new PooledClient(peer, setup.application().callers());
      case SERIAL -> () -> new PooledClient(peer, 1);
      case ON_LOOP, PLAIN, BATCHED, VIRTUAL -> peer;
    };
  }

  private Driver driver(Setup setup, Traffic traffic) {
    if (setup.application().peerLoops() > 0) {
      return new NettyPeerDriver(setup.endpoint(), traffic, setup.application());
    }
    List<Address> servers = setup.endpoint().servers();
    return switch (setup.endpoint().library()) {
      case RANGEFENCE -> new RangefenceDriver(setup, traffic);
      case LINKED -> {
        linked = linked == null ? new LinkedServers(setup) : linked;
        yield new LinkedDriver(linked, traffic);
      }
      case JEDIS -> calledAs(setup, new JedisDriver(setup.endpoint(), traffic, 0));
      case GATEWAY -> new GatewayDriver(new JedisDriver(setup.endpoint(), traffic, 0));
      case JEDIS_TRACKING -> new JedisDriver(setup.endpoint(), traffic, setup.application().room());
      case LETTUCE -> new LettuceDriver(setup.endpoint(), traffic, 0);
      case LETTUCE_TRACKING ->
          new LettuceDriver(setup.endpoint(), traffic, setup.application().room());
      case MEMCACHED -> {
        boolean namesFit = MemcachedClient.takesNamesOf(traffic);
        PeerSockets sockets = new PeerSockets(setup.endpoint());
        yield calledAs(
            setup, () -> new MemcachedClient(setup.endpoint(), sockets, traffic, namesFit));
      }
      case JDBC -> () -> new PostgresClient(servers.getFirst());
    };
  }
}
