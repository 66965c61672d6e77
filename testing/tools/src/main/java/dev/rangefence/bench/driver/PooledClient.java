package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;

/**
 * A peer's client, called as {@link BlockingLoadClient} is: by a pool of threads, each with one
 * query at a time. There are connections for every thread, so none waits for one.
 */
final class PooledClient implements LoadClient {
  private final Deque<LoadClient> idle = new ConcurrentLinkedDeque<>();
  private final int callers;

  PooledClient(Driver peer, int callers) throws IOException {
    this.callers = callers;
    for (int i = 0; i < callers; i++) {
      idle.push(peer.connect());
    }
  }

  @Override
  public void drive(Pacer pacer) {
    PreciseSleep.drive(pacer, callers);
  }

  @Override
  public void read(Query query) {
    roundTrip(client -> client.read(query));
  }

  @Override
  public void write(Write write) {
    roundTrip(client -> client.write(write));
  }

  @Override
  public void writeTogether(List<Write> writes) {
    roundTrip(client -> client.writeTogether(writes));
  }

  private void roundTrip(Consumer<LoadClient> request) {
    LoadClient client = idle.pop();
    request.accept(client);
    client.flush();
    idle.push(client);
  }

  @Override
  public void close() {
    idle.forEach(LoadClient::close);
  }
}
