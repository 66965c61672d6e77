package dev.rangefence.cache.stats;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.CacheStats.Latency;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** How long some kind of request takes inside the server. Any thread. */
public final class Latencies {
  private static final Duration[] BUCKETS =
      LongStream.of(
              100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
              1_000_000, 5_000_000)
          .mapToObj(micros -> Duration.ofNanos(micros * 1000))
          .toArray(Duration[]::new);

  private final Clock clock;
  private final Timer timer;
  private final Recent<Long> recent = new Recent<>();

  public Latencies(String name, MeterRegistry meters, Clock clock) {
    this.clock = clock;
    this.timer =
        Timer.builder(name)
            .description("From a request's arrival to its reply")
            .serviceLevelObjectives(BUCKETS)
            .register(meters);
  }

  public long start() {
    return clock.nanos();
  }

  public void stop(long startNanos) {
    long nowNanos = clock.nanos();
    timer.record(nowNanos - startNanos, NANOSECONDS);
    recent.add(nowNanos - startNanos, nowNanos);
  }

  public Latency recent() {
    long[] micros =
        recent.asOf(clock.nanos()).stream()
            .mapToLong(item -> item.value() / 1000)
            .sorted()
            .toArray();
    return micros.length == 0
        ? new Latency(0, 0)
        : new Latency(micros[micros.length / 2], micros[micros.length * 99 / 100]);
  }
}
