package dev.rangefence.verify.scenario;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.net.Loops;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.tools.BundledServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Many real cache servers in one {@link ChildProcess}. They share its threads and nothing else:
 * each has its own port, lease, map, memory and connections.
 */
final class CacheServerBundle implements AutoCloseable {
  private static final Duration LEASE_WATCH_PAUSE = Duration.ofMillis(20);

  private final List<String> names;
  private final ReservedPorts ports;
  private final ChildProcess child;

  CacheServerBundle(Run run, String name, int servers) {
    names = names(name, servers);
    ports = ReservedPorts.any(servers);
    child = new ChildProcess(run, CacheServerBundle.class, name, "" + servers, "" + ports.port(0));
  }

  List<String> names() {
    return names;
  }

  /** The least that any of its servers has had left of its lease, since the last call. */
  Duration takeLeastLeaseLeft() {
    child.say("");
    return Duration.ofNanos(Long.parseLong(child.hear()));
  }

  /** Kills all its servers at once. */
  @Override
  public void close() {
    child.close();
    ports.close();
  }

  private static List<String> names(String bundle, int servers) {
    return IntStream.rangeClosed(1, servers).mapToObj(i -> bundle + "-cache-" + i).toList();
  }

  static void main(String[] arguments) {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    List<String> names = names(arguments[1], Integer.parseInt(arguments[2]));
    int firstPort = Integer.parseInt(arguments[3]);
    Loops leaseLoops = new Loops("lease", 2);
    Loops cacheLoops = new Loops("cache", 2);
    List<Ownership> agents =
        IntStream.range(0, names.size())
            .mapToObj(i ->
                BundledServer.start(
                    cluster,
                    names.get(i),
                    firstPort + i,
                    4 << 20,
                    network -> BackingStore.opener(cluster, network),
                    leaseLoops,
                    cacheLoops))
            .toList();

    AtomicLong least = new AtomicLong(Long.MAX_VALUE);
    Runnable watch =
        () -> agents.forEach(agent -> least.accumulateAndGet(agent.lease().nanosLeft(), Math::min));
    leaseLoops.next().every(LEASE_WATCH_PAUSE, watch);
    while (IO.readln() != null) {
      IO.println(least.getAndSet(Long.MAX_VALUE));
    }
    System.exit(0);
  }
}
