package dev.rangefence.bench.driver;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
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
  private final boolean compresses;

  PipelinedClient(Endpoint endpoint) {
    this.evicts = endpoint.evicts();
    this.compresses = endpoint.compresses();
  }

  /** What the server is to hold. A client that compresses appends a byte that says if it did. */
  final byte[] stored(byte[] value) {
    if (!compresses) {
      return value;
    }
    Bytes shrunk = Compression.compress(Bytes.wrap(value));
    byte[] form = Compression.stored(shrunk);
    byte[] marked = Arrays.copyOf(form, form.length + 1);
    marked[form.length] = (byte) (Compression.isCompressed(shrunk) ? 1 : 0);
    return marked;
  }

  /** Answers with what was {@link #stored}. */
  final void found(Query query, int index, byte[] stored) {
    ByteBuffer form = ByteBuffer.wrap(stored, 0, stored.length - (compresses ? 1 : 0));
    boolean compressed = compresses && stored[stored.length - 1] != 0;
    query.found(
        index,
        compressed ? ByteBuffer.wrap(Compression.expand(form)) : form,
        FreshnessCheck.NO_VERSION);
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
      refills.add(Map.entry(query.key(index), stored(value)));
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
