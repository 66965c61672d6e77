package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Rangefence client, with a {@code getAllAsync} for each query. */
final class AsyncLoadClient implements LoadClient {
  private final RangefenceClient client;
  private final @Nullable Loop loop;
  private final Traffic traffic;

  /** With no {@code loop}, a thread of the application makes the calls. */
  AsyncLoadClient(RangefenceClient client, @Nullable Loop loop, Traffic traffic) {
    this.client = client;
    this.loop = loop;
    this.traffic = traffic;
  }

  @Override
  public void drive(Pacer pacer) {
    if (loop == null) {
      LoadClient.super.drive(pacer);
    } else {
      RangefenceLoadClient.drive(pacer, loop);
    }
  }

  @Override
  public void read(Query query) {
    client
        .getAllAsync(Arrays.asList(RangefenceLoadClient.keys(query, traffic)))
        .whenComplete((answers, failure) -> {
          if (failure == null) {
            BlockingLoadClient.check(query, answers.iterator());
          } else {
            query.fail(failure);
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
