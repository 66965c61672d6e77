package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ObservedClientTest {
  private static final Key KEY = Key.of("{tag}key");
  private static final Bytes VALUE = Bytes.utf8("value");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final List<String> heard = new ArrayList<>();
  private final RangefenceClient plain = cluster.client(builder -> builder);
  private final RangefenceClient client =
      plain.observedBy(
          (kind, outcome, reason, nanos) -> heard.add(kind + " " + outcome + " " + reason));

  @Test
  void eachCallIsHeardOnceAndBeforeItsCallersCallback() {
    Batch batch = new Batch().check(KEY, Condition.ifAbsent()).put(KEY, VALUE);

    world.await(client.putAsync(KEY, VALUE).thenRun(() -> heard.add("callback")));
    world.await(client.write(KEY, VALUE, Condition.ifAbsent()));
    world.await(client.write(batch));
    world.await(client.getAsync(KEY));
    world.await(client.snapshotAsync(view -> view.getAsync(KEY)));
    world.await(client.listAsync(Prefix.of("{tag}")));
    world.await(client.scan(null));
    world.await(plain.getAsync(KEY));

    assertThat(heard)
        .containsExactly(
            "WRITE OK null",
            "callback",
            "WRITE CONFLICT null",
            "BATCH CONFLICT null",
            "READ OK null",
            "SNAPSHOT OK null",
            "LIST OK null",
            "SCAN OK null");
  }

  @Test
  void refusalsAndFailedReadsComeWithTheirReason() {
    cluster.refusing.put("a", Refusal.FORBIDDEN);

    world.await(client.write(KEY, VALUE, Condition.always()));
    world.await(client.write(new Batch().put(KEY, VALUE)));
    Throwable seen =
        world.await(client.getAllAsync(List.of(KEY)).handle((values, thrown) -> thrown));
    assertThat(seen).isInstanceOf(ReadException.class);
    client.close();
    assertThatThrownBy(() -> client.get(KEY)).isInstanceOf(ReadException.class);

    assertThat(heard)
        .containsExactly(
            "WRITE REFUSED DENIED",
            "BATCH REFUSED DENIED",
            "READ FAILED DENIED",
            "READ FAILED CLOSED");
  }

  @Test
  void aWriteWithNoReplyIsUnknownAndSoIsOneThatIsCancelled() {
    world.wires().hold("a", "app");
    CompletableFuture<WriteOutcome> cancelled = client.write(KEY, VALUE, Condition.always());
    world.await(client.write(KEY, VALUE, Condition.always(), ofMillis(20)));
    cancelled.cancel(false);

    assertThat(heard).hasSize(2).endsWith("WRITE UNKNOWN null");
    assertThat(heard.get(0)).matches("WRITE UNKNOWN (TIMEOUT|UNAVAILABLE)");
  }

  @Test
  void aListenerThatThrowsCostsNoOutcome() {
    RangefenceClient faulty =
        plain.observedBy((kind, outcome, reason, nanos) -> {
          throw new IllegalStateException("a faulty listener");
        });

    assertThat(world.await(faulty.putAsync(KEY, VALUE))).isEqualTo(cluster.get(KEY).version());
  }

  @Test
  void aListenerHearsEachCallWithTheTraceInWhichItBegan() {
    ThreadLocal<String> trace = new ThreadLocal<>();
    RangefenceClient traced =
        plain.observedBy(
            new CallListener() {
              @Override
              public CallListener onStart(Kind started) {
                String own = trace.get();
                return (kind, outcome, reason, nanos) -> heard.add(kind + " in " + own);
              }

              @Override
              public void onEnd(Kind kind, Outcome outcome, Reason reason, long nanos) {
                heard.add(kind + " in " + trace.get());
              }
            });
    trace.set("first");
    var write = traced.putAsync(KEY, VALUE);
    trace.set("second");
    var read = traced.getAsync(KEY);
    trace.set("third");
    world.await(write);
    world.await(read);
    assertThat(heard).containsExactlyInAnyOrder("WRITE in first", "READ in second");
  }
}
