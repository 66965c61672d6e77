package dev.rangefence.cache.keys.flow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoopDelayTest {
  private final SimWorld world = new SimWorld(1);
  private final SimProcess server = world.process("cache-1", Role.CACHE);
  private final LoopDelay delay = new LoopDelay(server.loop());

  private void takeTurn(Duration work) {
    world.runFor(ofSeconds(1));
    server
        .loop()
        .execute(() -> {
          delay.nanos(server.clock().nanos());
          server.core().spend(work.toNanos());
        });
    world.runFor(ofSeconds(1));
  }

  @Test
  void onlyALongTurnCountsAsAnOverload() {
    takeTurn(ofMillis(50));
    assertThat(delay.overloads()).isZero();

    takeTurn(ofMillis(150));
    assertThat(delay.overloads()).isOne();
  }
}
