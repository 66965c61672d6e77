package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.testkit.SimWorld;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Memory runs out just after a refused write's retry has been set, which ends its link. */
class RetryAtAFullHeapTest {
  private static final Key X = Key.of("x");

  private final FakeCluster cluster = new FakeCluster();
  private final Loop real = cluster.app.loop();

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static boolean isSettingARetry() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> "backOff".equals(frame.getMethodName())));
  }

  @Test
  void theWriteIsAppliedOnce() {
    Loop failing =
        proxy(
            Loop.class,
            (self, method, arguments) -> {
              Object result = method.invoke(real, arguments);
              if ("schedule".equals(method.getName()) && isSettingARetry()) {
                throw new OutOfMemoryError("Java heap space");
              }
              return result;
            });
    Network network =
        proxy(
            Network.class,
            (self, method, arguments) ->
                method.invoke(
                    cluster.app,
                    arguments == null
                        ? null
                        : Arrays.stream(arguments)
                            .map(it -> it instanceof Loop ? real : it)
                            .toArray()));
    RangefenceClient client =
        RangefenceClient.builder(List.of(SimWorld.addressOf("a")))
            .loop(failing)
            .network(network)
            .build();
    cluster.world.await(client.ready());
    cluster.refusing.put("a", Refusal.UNAVAILABLE);
    client.write(X, Bytes.EMPTY, Condition.always());
    assertThatThrownBy(() -> cluster.world.runFor(ofMillis(10))).isInstanceOf(Error.class);

    cluster.refusing.clear();
    cluster.writesTake = ofMillis(100);
    cluster.world.wires().reset("app", "a");
    cluster.world.runFor(ofSeconds(2));

    assertThat(cluster.get(X).version()).isEqualTo(new Version(1));
  }
}
