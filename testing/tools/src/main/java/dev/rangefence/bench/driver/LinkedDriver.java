package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.ClientStats;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Hands each query to the linked server that owns its first key. That server reads the other keys
 * from its peers, or from its copies.
 */
final class LinkedDriver implements Driver {
  private final LinkedServers servers;
  private final Traffic traffic;
  private final LongAdder reads = new LongAdder();

  LinkedDriver(LinkedServers servers, Traffic traffic) {
    this.servers = servers;
    this.traffic = traffic;
  }

  @Override
  public LoadClient connect() {
    return new FrontEnd();
  }

  @Override
  public void crashServer() {
    servers.crash();
  }

  @Override
  public Map<Count, Long> totals() {
    List<ClientStats> remote = servers.stats();
    long revalidated = remote.stream().mapToLong(ClientStats::revalidated).sum();
    long sentWhole = remote.stream().mapToLong(ClientStats::sentWhole).sum();
    return Map.of(
        Count.READS_LOCAL,
        reads.sum() - sentWhole - revalidated,
        Count.READS_REVALIDATED,
        revalidated);
  }

  private final class FrontEnd implements LoadClient {
    private final Loop loop = servers.nextLoop();

    @Override
    public void drive(Pacer pacer) {
      PreciseSleep.driveOn(loop, pacer);
    }

    @Override
    public void read(Query query) {
      Key[] keys = RangefenceReads.keys(query, traffic);
      reads.add(keys.length);
      RangefenceReads.send(servers.ownerOf(keys[0]), keys, query);
    }

    @Override
    public void write(Write write) {
      Key key = Key.wrap(traffic.name(write.key()));
      RangefenceWrites.send(servers.ownerOf(key), key, write);
    }

    @Override
    public void writeTogether(List<Write> writes) {
      RangefenceWrites.sendTogether(
          servers.ownerOf(Key.wrap(traffic.name(writes.getFirst().key()))), traffic, writes);
    }

    @Override
    public void close() {}
  }
}
