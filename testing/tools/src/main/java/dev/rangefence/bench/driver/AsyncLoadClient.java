package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.function.Consumer;

/** One Rangefence client, with a {@code getAllAsync} for each query. */
final class AsyncLoadClient implements LoadClient {
  private final RangefenceClient client;
  private final Traffic traffic;
  private final Consumer<Pacer> callers;

  AsyncLoadClient(RangefenceClient client, Traffic traffic, Consumer<Pacer> callers) {
    this.client = client;
    this.traffic = traffic;
    this.callers = callers;
  }

  @Override
  public void drive(Pacer pacer) {
    callers.accept(pacer);
  }

  @Override
  public void read(Query query) {
    RangefenceReads.send(client, RangefenceReads.keys(query, traffic), query);
  }

  @Override
  public void write(Write write) {
    RangefenceWrites.send(client, Key.wrap(traffic.name(write.key())), write);
  }

  @Override
  public void writeTogether(List<Write> writes) {
    RangefenceWrites.sendTogether(client, traffic, writes);
  }

  @Override
  public void close() {
    client.close();
  }
}
