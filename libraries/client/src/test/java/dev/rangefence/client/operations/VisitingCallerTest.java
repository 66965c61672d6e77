package dev.rangefence.client.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.net.Loops;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A visit's timers wait until the loop is woken, so a call with no reply would never be timed. */
class VisitingCallerTest {
  @AutoClose private final Loops real = new Loops("real", 1);
  private final CompletableFuture<Boolean> woken = new CompletableFuture<>();

  @Test
  void theLoopIsWokenIfNoReplyComes() {
    Loop loop = asleep();
    OpenOperations operations = new OpenOperations(loop, new Ticker(loop, () -> true), 1);
    Operation<Boolean> unanswered =
        new Operation<>(loop.clock().nanos() + Duration.ofHours(1).toNanos(), 1) {
          @Override
          public void start() {}
        };

    operations.submit(unanswered);

    assertThat(unanswered.owner).as("begun by its caller").isSameAs(operations);
    assertThat(woken).succeedsWithin(Duration.ofSeconds(30));
    unanswered.finish(true);
  }

  private Loop asleep() {
    InvocationHandler calls =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "tryVisit" -> ((BooleanSupplier) arguments[0]).getAsBoolean();
              case "schedule" -> Timer.NONE;
              case "execute" -> woken.complete(true);
              default -> method.invoke(real.next(), arguments);
            };
    return (Loop)
        Proxy.newProxyInstance(
            Thread.currentThread().getContextClassLoader(), new Class<?>[] {Loop.class}, calls);
  }
}
