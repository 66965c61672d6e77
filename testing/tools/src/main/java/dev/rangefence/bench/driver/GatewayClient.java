package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * A Redis client of the gateway. It reads as a client of Valkey does, but writes on pooled
 * connections, as an application with a connection pool does. On one connection each read would
 * wait for the commit of the write before it, which a peer with no disk does not have.
 */
final class GatewayClient implements LoadClient {
  /** The default size of Jedis's own pool. */
  private static final int MAX_WRITERS = 8;

  private final Supplier<LoadClient> connect;
  private final LoadClient reader;
  private final Deque<LoadClient> idleWriters = new ConcurrentLinkedDeque<>();
  private final ExecutorService writing =
      Executors.newFixedThreadPool(MAX_WRITERS, Thread.ofPlatform().daemon().factory());

  GatewayClient(Supplier<LoadClient> connect) {
    this.connect = connect;
    reader = connect.get();
  }

  @Override
  public void read(Query query) {
    reader.read(query);
  }

  @Override
  public void write(Write write) {
    writing.execute(() -> {
      LoadClient idle = idleWriters.poll();
      LoadClient writer = idle != null ? idle : connect.get();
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
    writing.shutdownNow();
    reader.close();
    idleWriters.forEach(LoadClient::close);
  }
}
