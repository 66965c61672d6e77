package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A blocking client that sends everything that is due before it reads any reply. The busier it is,
 * the deeper its pipeline, with no hand-over between threads: the cheapest way to use a server that
 * answers in order.
 */
abstract class PipelinedClient implements LoadClient {
  /** Reads the reply to one request. */
  interface Reply {
    void read() throws IOException;
  }

  private record Awaited(Reply reply, Consumer<Exception> failure) {}

  private final Queue<Awaited> awaited = new ArrayDeque<>();
  private final Queue<Map.Entry<Integer, byte[]>> refills = new ArrayDeque<>();
  private final boolean evicts;

  PipelinedClient(Endpoint endpoint) {
    this.evicts = endpoint.evicts();
  }

  /** Buffers a write that puts an evicted value back, unless the key has one again. */
  abstract Reply sendRefill(int key, byte[] value) throws IOException;

  /** For a key that the server did not find. A refill leaves with the next batch. */
  final void missing(Query query, int index) {
    if (!evicts) {
      query.missing(index);
      return;
    }
    byte[] value = query.lookAside(index);
    if (value != null) {
      refills.add(Map.entry(query.key(index), value));
    }
  }

  /** Buffers the request, and returns what will read its reply and settle it. */
  abstract Reply send(Query query) throws IOException;

  abstract Reply send(Write write) throws IOException;

  abstract void flushRequests() throws IOException;

  @Override
  public final void read(Query query) {
    try {
      awaited.add(new Awaited(send(query), query::fail));
    } catch (IOException | RuntimeException e) {
      query.fail(e);
    }
  }

  @Override
  public final void write(Write write) {
    try {
      awaited.add(new Awaited(send(write), write::unknown));
    } catch (IOException | RuntimeException e) {
      write.unknown(e);
    }
  }

  @Override
  public final void flush() {
    try {
      for (var refill = refills.poll(); refill != null; refill = refills.poll()) {
        awaited.add(new Awaited(sendRefill(refill.getKey(), refill.getValue()), _ -> {}));
      }
      flushRequests();
    } catch (IOException | RuntimeException e) {
      awaited.forEach(request -> request.failure().accept(e));
      awaited.clear();
    }
    for (Awaited request = awaited.poll(); request != null; request = awaited.poll()) {
      try {
        request.reply().read();
      } catch (IOException | RuntimeException e) {
        request.failure().accept(e);
      }
    }
  }
}
