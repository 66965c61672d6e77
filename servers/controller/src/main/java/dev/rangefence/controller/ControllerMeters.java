package dev.rangefence.controller;

import dev.rangefence.controller.leader.Leader;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.store.directory.StorageOverview;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A controller's metrics. Its loop copies the figures out, since scrapes come on other threads. */
final class ControllerMeters {
  private static final String PREFIX = "rangefence.controller.";

  private record Figures(
      boolean leading, int leases, int ranges, int unsettled, long moves, long expired) {}

  private final Timer moveTime;
  private volatile Figures figures = new Figures(false, 0, 0, 0, 0, 0);

  ControllerMeters(MeterRegistry registry) {
    gauge(registry, "leading", "1 on the leader", f -> f.leading() ? 1 : 0);
    gauge(registry, "leases", "Cache servers with a lease", Figures::leases);
    gauge(registry, "ranges", "Ranges", Figures::ranges);
    gauge(registry, "ranges.unsettled", "Ranges moving or without an owner", Figures::unsettled);
    counter(registry, "moves", "Ranges handed over", Figures::moves);
    counter(registry, "leases.expired", "Leases that ran out", Figures::expired);
    moveTime =
        Timer.builder(PREFIX + "move.duration")
            .description("From a request to move a range until its fence is in")
            .serviceLevelObjectives(
                Duration.ofMillis(10), Duration.ofMillis(20), Duration.ofMillis(100))
            .register(registry);
  }

  static void watchStorage(
      MeterRegistry registry, Supplier<StorageOverview> storage, BooleanSupplier awaitsOperator) {
    Gauge.builder(PREFIX + "groups.leaderless", () -> storage.get().leaderless().size())
        .description("Storage groups that have tablets and no leader")
        .register(registry);
    Gauge.builder(PREFIX + "groups.degraded", () -> storage.get().degraded().size())
        .description("Storage groups that would stop with the loss of one more node")
        .register(registry);
    Gauge.builder(PREFIX + "awaits.operator", () -> awaitsOperator.getAsBoolean() ? 1 : 0)
        .description("1 while the cluster cannot go on, or may lack its data, until somebody acts")
        .register(registry);
  }

  static void watchBackups(MeterRegistry registry, Supplier<StorageOverview> storage) {
    Gauge.builder(PREFIX + "backup.timestamp.seconds", () -> storage.get().backupMillis() / 1000)
        .description("On one controller, the instant of the last whole backup, since 1970; else 0")
        .register(registry);
  }

  void update(ControllerState state, @Nullable Leader leader) {
    figures =
        new Figures(
            leader != null,
            state.holders().size(),
            state.ranges().size(),
            leader == null ? 0 : leader.unsettledRanges(),
            state.moves(),
            state.expiredLeases());
  }

  void moved(long nanos) {
    moveTime.record(nanos, TimeUnit.NANOSECONDS);
  }

  private void gauge(MeterRegistry to, String name, String help, ToDoubleFunction<Figures> read) {
    Gauge.builder(PREFIX + name, this, meters -> read.applyAsDouble(meters.figures))
        .description(help)
        .register(to);
  }

  private void counter(MeterRegistry to, String name, String help, ToDoubleFunction<Figures> read) {
    FunctionCounter.builder(PREFIX + name, this, meters -> read.applyAsDouble(meters.figures))
        .description(help)
        .register(to);
  }
}
