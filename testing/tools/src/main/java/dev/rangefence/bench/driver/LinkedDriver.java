package dev.rangefence.bench.driver;

import static java.util.stream.Collectors.joining;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.ReadException;
import dev.rangefence.cluster.PortClaim;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Values;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * A cache server inside the generator, and the cluster's only one. It owns every key, as one server
 * does of the queries that are routed to it, so this is the best that linked mode can do.
 */
final class LinkedDriver implements Driver {
  private final Traffic traffic;
  private final PortClaim port = PortClaim.any(1);
  private final LinkedCache cache;
  private final LongAdder reads = new LongAdder();

  LinkedDriver(Endpoint controllers, Traffic traffic, long memoryBytes) {
    this.traffic = traffic;
    cache =
        LinkedCache.builder("bench", Address.loopback(port.port(0)).toString())
            .memoryBytes(memoryBytes)
            .threads(1)
            .join(controllers.servers().stream().map(Address::toString).collect(joining(",")));
  }

  @Override
  public LoadClient connect() {
    return new LinkedSession();
  }

  @Override
  public Map<Count, Long> totals() {
    var remote = cache.stats();
    return Map.of(
        Count.READS_LOCAL,
        reads.sum() - remote.sentWhole() - remote.revalidated(),
        Count.READS_REVALIDATED,
        remote.revalidated());
  }

  @Override
  public void close() {
    port.close(); // The server itself ends with the process, since it has no peer to drain to.
  }

  private final class LinkedSession implements LoadClient {
    @Override
    public void read(Query query) {
      Key[] keys = RangefenceLoadClient.keys(query, traffic);
      reads.add(keys.length);
      try {
        cache.read(Arrays.asList(keys), values -> receive(query, values)).done();
      } catch (ReadException e) {
        query.fail(e);
      }
    }

    private static Query receive(Query query, Values values) {
      for (int index = 0; index < values.size(); index++) {
        if (values.found(index)) {
          query.found(index, values.value(index).asByteBuffer(), values.version(index).value());
        } else {
          query.missing(index);
        }
      }
      return query;
    }

    @Override
    public void write(Write write) {
      RangefenceWrites.send(cache, Key.wrap(traffic.name(write.key())), write);
    }

    @Override
    public void close() {}
  }
}
