package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.InPlaceRead;
import dev.rangefence.client.LentValue;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Rangefence client, used through its asynchronous calls. */
final class RangefenceLoadClient implements LoadClient {
  private final RangefenceClient client;
  private final Loop loop;
  private final Traffic traffic;
  private final List<Checker> due = new ArrayList<>();

  RangefenceLoadClient(RangefenceClient client, Loop loop, Traffic traffic) {
    this.client = client;
    this.loop = loop;
    this.traffic = traffic;
  }

  @Override
  public void read(Query query) {
    due.add(new Checker(query, Arrays.asList(keys(query, traffic))));
  }

  /** The queries that are due together share a call, as they share a pipeline with the peers. */
  @Override
  public void flush() {
    if (!due.isEmpty()) {
      client.readEach(due);
      due.clear();
    }
  }

  static void read(RangefenceClient client, Key[] keys, Query query) {
    client.readEach(List.of(new Checker(query, Arrays.asList(keys))));
  }

  private record Checker(Query query, List<Key> keys) implements InPlaceRead, ProvisionalReader {
    private static final ThreadLocal<ByteBuffer> SCRATCH =
        ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

    @Override
    public void ended(@Nullable Throwable failure) {
      if (failure == null) {
        query.done();
      } else {
        query.fail(failure);
      }
    }

    @Override
    public void withdrawn(int index) {
      query.withdrawn();
    }

    @Override
    public void found(int index, Version version, ByteBuffer value) {
      query.found(index, value, version.value());
    }

    @Override
    public void foundInPlace(int index, Version version, LentValue value) {
      if (SCRATCH.get().capacity() < value.length()) {
        SCRATCH.set(ByteBuffer.allocate(2 * value.length()));
      }
      ByteBuffer scratch = SCRATCH.get().clear();
      value.copyTo(scratch);
      found(index, version, scratch.flip());
    }

    @Override
    public void missing(int index) {
      query.missing(index);
    }
  }

  static Key[] keys(Query query, Traffic traffic) {
    Key[] keys = new Key[query.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = Key.wrap(traffic.name(query.key(index)));
    }
    return keys;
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
  public void drive(Pacer pacer) {
    drive(pacer, loop);
  }

  static void drive(Pacer pacer, Loop loop) {
    loop.execute(() -> {
      PreciseSleep.enable();
      takeTurn(pacer, loop);
    });
  }

  /** Always by a timer, even when more is due at once, so that the loop reads replies between. */
  private static void takeTurn(Pacer pacer, Loop loop) {
    long nanos = pacer.turn();
    if (nanos != Pacer.DONE) {
      loop.schedule(nanos, () -> takeTurn(pacer, loop));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
