package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.Generator;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.client.Copies;
import dev.rangefence.core.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;

/**
 * The process that plays the application. It reads a {@link Setup} and then {@link Step}s as lines
 * of JSON, and answers each step with its measurement. A process of its own for each run means that
 * its CPU time is the clients' alone, and that no system inherits another's compiled code or heap.
 */
public final class GeneratorMain {
  /**
   * @param copyBytes the room for copies in each client
   * @param linkedBytes the memory of each linked cache server
   */
  public record Setup(
      Endpoint endpoint,
      TrafficSpec traffic,
      Copies copies,
      long copyBytes,
      Caller caller,
      int linkedServers,
      long linkedBytes) {}

  /** How the application calls the Java client. */
  public enum Caller {
    /** {@code readEach} on the client's own loop, as a Netty application would. */
    ON_LOOP,
    /** {@code getAll}, one query at a time on each thread of a pool. */
    BLOCKING,
    /** The same with one thread for each client, behind which its queries queue. */
    SERIAL,
    /** One {@code getAll} for all the queries that are due, as the peers' threads pipeline them. */
    BATCHED,
    /** {@code getAll}, each query on a virtual thread of its own. */
    VIRTUAL
  }

  private GeneratorMain() {}

  static void main() throws IOException, InterruptedException {

    var json = new ObjectMapper();
    var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Setup setup = json.readValue(orders.readLine(), Setup.class);
    // Orders are only read between steps, so the pipe's end alone would not stop a long one.
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
    TrafficSpec spec = setup.traffic();
    Traffic traffic = spec.build();
    try (var generator =
        new Generator(
            driver(setup, traffic),
            traffic,
            spec.share(),
            spec.clients(),
            line -> System.err.println("    " + line))) {
      for (String order = orders.readLine(); order != null; order = orders.readLine()) {
        System.out.println(
            json.writeValueAsString(generator.run(json.readValue(order, Step.class))));
      }
    }
  }

  private static Driver driver(Setup setup, Traffic traffic) {
    List<Address> servers = setup.endpoint().servers();
    return switch (setup.endpoint().library()) {
      case RANGEFENCE -> new RangefenceDriver(setup, traffic);
      case LINKED -> new LinkedDriver(setup, traffic);
      case JEDIS -> new JedisDriver(setup.endpoint(), traffic, 0);
      case GATEWAY -> {
        JedisDriver jedis = new JedisDriver(setup.endpoint(), traffic, 0);
        yield () -> new GatewayClient(jedis::connect);
      }
      case JEDIS_TRACKING -> new JedisDriver(setup.endpoint(), traffic, setup.copyBytes());
      case LETTUCE -> new LettuceDriver(servers, traffic);
      case MEMCACHED -> {
        boolean namesFit = MemcachedClient.takesNamesOf(traffic);
        yield () -> new MemcachedClient(setup.endpoint(), traffic, namesFit);
      }
      case JDBC -> () -> new PostgresClient(servers.getFirst());
    };
  }
}
