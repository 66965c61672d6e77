package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/** One Rangefence client, read through its blocking {@code getAll}. Writes do not hold it up. */
record BlockingLoadClient(RangefenceClient client, Traffic traffic, Executor callers)
    implements LoadClient {
  @Override
  public void read(Query query) {
    callers.execute(() -> {
      try {
        List<Versioned> answers =
            client.getAll(Arrays.asList(RangefenceLoadClient.keys(query, traffic)));
        for (int index = 0; index < answers.size(); index++) {
          Versioned answer = answers.get(index);
          if (answer.found()) {
            // The checksum would copy a read-only buffer, which no peer's value is.
            query.found(
                index, ByteBuffer.wrap(Raw.array(answer.value())), answer.version().value());
          } else {
            query.missing(index);
          }
        }
        query.done();
      } catch (ReadException e) {
        query.fail(e);
      }
    });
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
