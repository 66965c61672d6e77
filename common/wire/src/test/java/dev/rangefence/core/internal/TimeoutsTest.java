package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  private static final long MILLI = 1_000_000;

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("p", Role.CLIENT).loop();
  private final Timeouts timeouts = new Timeouts(loop);
  private final Random random = new Random(1);
  private final List<Timer> timers = new ArrayList<>();
  private final Set<Integer> awaited = new HashSet<>();
  private int ran;

  @Test
  void eachRunsOnceAndOnTimeUnlessItIsCancelled() {
    for (int step = 0; step < 2000; step++) {
      loop.execute(this::startOrCancel);
      world.runFor(Duration.ofMillis(random.nextInt(5)));
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(awaited).isEmpty();
    assertThat(ran).isGreaterThan(500);
  }

  private void startOrCancel() {
    if (timers.isEmpty() || random.nextInt(3) > 0) {
      start(random.nextInt(4) == 0 ? random.nextInt(100) * MILLI : 50 * MILLI);
    } else {
      int number = Math.max(0, timers.size() - 1 - random.nextInt(30));
      timers.get(number).cancel();
      awaited.remove(number);
    }
  }

  private void start(long delayNanos) {
    int number = timers.size();
    long dueNanos = loop.clock().nanos() + delayNanos;
    awaited.add(number);
    timers.add(
        timeouts.schedule(
            delayNanos,
            () -> {
              assertThat(awaited.remove(number)).isTrue();
              assertThat(loop.clock().nanos() - dueNanos).isBetween(0L, MILLI);
              if (++ran % 3 == 0) {
                startOrCancel();
              }
            }));
  }
}
