package dev.rangefence.bench.driver;

import static java.util.stream.Collectors.joining;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.ReadException;
import dev.rangefence.cluster.PortClaim;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * The cluster's cache servers, all inside the generator. Each query is handed to the owner of its
 * first key, as a front end would route it, and that server reads the other keys from its peers.
 */
final class LinkedDriver implements Driver {
  private final Traffic traffic;
  private final PortClaim ports;
  private final Map<String, LinkedCache> servers = new HashMap<>();
  private final LinkedCache first;
  private final LongAdder reads = new LongAdder();

  LinkedDriver(Endpoint controllers, Traffic traffic, int count, long memoryBytes) {
    this.traffic = traffic;
    ports = PortClaim.any(count);
    for (int i = 0; i < count; i++) {
      servers.put(
          "bench-" + i,
          LinkedCache.builder("bench-" + i, Address.loopback(ports.port(i)).toString())
              .memoryBytes(memoryBytes)
              .threads(1)
              .join(controllers.servers().stream().map(Address::toString).collect(joining(","))));
    }
    first = servers.values().iterator().next();
  }

  private LinkedCache ownerOf(Key key) {
    return first.ownerOf(key).map(owner -> servers.get(owner.name())).orElse(first);
  }

  @Override
  public LoadClient connect() {
    return new Application();
  }

  @Override
  public Map<Count, Long> totals() {
    List<ClientStats> remote = servers.values().stream().map(LinkedCache::stats).toList();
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
    ports.close(); // The servers end with the process, since they have no peer to drain to.
  }

  private final class Application implements LoadClient {
    @Override
    public void read(Query query) {
      Key[] keys = RangefenceLoadClient.keys(query, traffic);
      reads.add(keys.length);
      try {
        ownerOf(keys[0]).read(Arrays.asList(keys), values -> receive(query, values)).done();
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
