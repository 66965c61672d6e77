package dev.rangefence.client.operations;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickerTest {
  private static final long MILLI_NANOS = 1_000_000;

  private final SimWorld world = new SimWorld(1);
  private final SimProcess app = world.process("app", Role.CLIENT);

  @Test
  void aTickCanBeCalledOffUnlessAnOperationIsOpenOrTheClientIsBusy() {
    List<Long> ticks = new ArrayList<>();
    Ticker ticker = new Ticker(app.loop(), () -> !ticks.add(app.clock().nanos()));
    app.run(ticker::wake);
    world.runFor(ofMillis(100));
    ticks.clear();

    app.run(() -> {
      ticker.hold(true);
      ticker.wake();
      assertThat(ticker.mayRest()).isFalse();
      ticker.hold(false);
      assertThat(ticker.mayRest()).isTrue();
      ticker.rest();
      ticker.wake();
      assertThat(ticker.mayRest()).isFalse();
    });
    world.runFor(ofMillis(100));

    assertThat(ticks).hasSize(1);
  }

  @Test
  void clientsThatWakeAtDifferentTimesTickTogetherAndNeverTooSoon() {
    List<Long> phases = new ArrayList<>();
    List<Long> waits = new ArrayList<>();
    for (int client = 0; client < 20; client++) {
      long wokenNanos = app.clock().nanos();
      Ticker ticker =
          new Ticker(
              app.loop(),
              () -> {
                long nowNanos = app.clock().nanos();
                phases.add(Math.floorMod(nowNanos + MILLI_NANOS, Ticker.TICK_NANOS));
                waits.add(nowNanos - wokenNanos);
                return false;
              });
      app.run(ticker::wake);
      world.runFor(ofMillis(3));
    }
    world.runFor(ofMillis(100));

    assertThat(phases).hasSize(20).allMatch(phase -> phase < 2 * MILLI_NANOS);
    assertThat(waits).allMatch(wait -> wait >= 9 * MILLI_NANOS && wait <= 31 * MILLI_NANOS);
  }
}
