package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Redis clients of the gateway. Each reads as a client of Valkey does, but all write on one pool of
 * connections, as the threads of an application do. On one connection each read would wait for the
 * commit of the write before it, which a peer with no disk does not have.
 */
final class GatewayDriver implements Driver {
  private static final int MAX_WRITERS = 128;

  private final JedisDriver jedis;
  private final Deque<LoadClient> idleWriters = new ConcurrentLinkedDeque<>();
  private final ExecutorService writing =
      Executors.newFixedThreadPool(MAX_WRITERS, Thread.ofPlatform().daemon().factory());

  GatewayDriver(JedisDriver jedis) {
    this.jedis = jedis;
  }

  @Override
  public LoadClient connect() {
    return new GatewayClient();
  }

  @Override
  public void close() {
    writing.shutdownNow();
    idleWriters.forEach(LoadClient::close);
  }

  private final class GatewayClient implements LoadClient {
    private final LoadClient reader = jedis.connect();

    @Override
    public void read(Query query) {
      reader.read(query);
    }

    @Override
    public void write(Write write) {
      writing.execute(() -> {
        LoadClient idle = idleWriters.poll();
        LoadClient writer = idle != null ? idle : jedis.connect();
        writer.write(write);
        writer.flush();
        idleWriters.push(writer);
      });
    }

    @Override
    public void flush() {
      reader.flush();
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
