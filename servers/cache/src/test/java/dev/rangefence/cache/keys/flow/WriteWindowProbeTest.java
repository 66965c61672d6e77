package dev.rangefence.cache.keys.flow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows under a steady offer of writes, in front of storage with one queue and a fixed delay. */
final class WriteWindowProbeTest {
  private static final int COST = 5000;
  private static final int SERVERS = 20;

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("cache-1", Role.CACHE).loop();
  private Duration delay = ofMillis(5);
  private Duration service = Duration.ZERO;
  private long freeNanos = world.nowNanos();
  private LongSummaryStatistics commitMillis = new LongSummaryStatistics();

  @ParameterizedTest
  @ValueSource(longs = {40, 60, 80, 100, 150, 180})
  void aWindowReopensAfterCommitsHaveBecomeSlower(long millis) {
    startServer(ofMillis(2));
    world.runFor(ofSeconds(5));

    for (int times = 1; times <= 2; times++) {
      delay = ofMillis(times * millis);
      assertThat(tenSecondsAfter(ofSeconds(30)).getCount()).as("at " + delay).isGreaterThan(4900);
    }
  }

  @Test
  void aFleetDoesNotTakeItsOwnQueueForSlowerStorage() {
    service = ofMillis(1);
    for (int server = 0; server < SERVERS; server++) {
      startServer(ofMillis(5));
    }

    LongSummaryStatistics late = tenSecondsAfter(ofSeconds(90));

    assertThat(late.getCount()).as("of 10,000 that storage can commit").isGreaterThan(9000);
    assertThat(late.getMax()).isLessThan(250);
  }

  private LongSummaryStatistics tenSecondsAfter(Duration time) {
    world.runFor(time);
    commitMillis = new LongSummaryStatistics();
    world.runFor(ofSeconds(10));
    return commitMillis;
  }

  private void startServer(Duration gap) {
    offer(new WriteWindow(world.nowNanos(), loop.clock()::wallMillis, () -> SERVERS), gap);
  }

  private void offer(WriteWindow window, Duration gap) {
    if (window.isFull()) {
      boolean[] begun = {false};
      WriteWindow.Turn turn =
          window.await(
              0,
              COST,
              loop,
              () -> {
                begun[0] = true;
                send(window);
              });
      loop.schedule(
          ofMillis(500),
          () -> {
            if (!begun[0]) {
              window.withdraw(turn);
            }
          });
    } else {
      send(window);
    }
    loop.schedule(gap, () -> offer(window, gap));
  }

  private void send(WriteWindow window) {
    long nowNanos = world.nowNanos();
    WriteWindow.Sent sent = window.send(COST, nowNanos);
    freeNanos = Math.max(freeNanos, nowNanos) + service.toNanos();
    Duration took = delay.plusNanos(freeNanos - nowNanos);
    loop.schedule(
        took,
        () -> {
          commitMillis.accept(took.toMillis());
          window.ended(sent, took.toNanos(), true);
        });
  }
}
