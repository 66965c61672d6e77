package example;

import dev.rangefence.client.CallListener;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** Puts a client's metrics into a Micrometer registry. Copy it into your application. */
public final class ClientMetrics implements CallListener {
  private record Series(Kind kind, Outcome outcome, Reason reason) {}

  private final MeterRegistry registry;
  private final Map<Series, Counter> counters = new ConcurrentHashMap<>();
  private final Map<Kind, Timer> timers = new EnumMap<>(Kind.class);

  private ClientMetrics(MeterRegistry registry) {
    this.registry = registry;
    for (Kind kind : Kind.values()) {
      timers.put(
          kind,
          Timer.builder("rangefence.client.latency")
              .description("Time from a call to its end, whatever the outcome")
              .tag("kind", label(kind))
              .publishPercentileHistogram()
              .minimumExpectedValue(Duration.ofNanos(50_000))
              .register(registry));
    }
    // Prometheus sees no increase in a series that begins at 1, so these begin at 0.
    for (Reason reason : Reason.values()) {
      counter(Kind.READ, Outcome.FAILED, reason);
      counter(Kind.WRITE, Outcome.REFUSED, reason);
      counter(Kind.WRITE, Outcome.UNKNOWN, reason);
      counter(Kind.BATCH, Outcome.REFUSED, reason);
      counter(Kind.BATCH, Outcome.UNKNOWN, reason);
    }
  }

  /** Returns the client to use from now on. */
  public static RangefenceClient monitor(RangefenceClient client, MeterRegistry registry) {
    countKeys(client, registry, "local", ClientStats::local);
    countKeys(client, registry, "revalidated", ClientStats::revalidated);
    countKeys(client, registry, "whole", ClientStats::sentWhole);
    Gauge.builder("rangefence.client.copy.bytes", client, it -> it.stats().copyBytes())
        .description("Memory in the client's copies")
        .register(registry);
    return client.observedBy(new ClientMetrics(registry));
  }

  @Override
  public void onEnd(Kind kind, Outcome outcome, Reason reason, long nanos) {
    counter(kind, outcome, reason).increment();
    timers.get(kind).record(nanos, TimeUnit.NANOSECONDS);
  }

  private Counter counter(Kind kind, Outcome outcome, Reason reason) {
    return counters.computeIfAbsent(
        new Series(kind, outcome, reason),
        absent ->
            Counter.builder("rangefence.client.calls")
                .description("Calls, by how they ended")
                .tags("kind", label(kind), "outcome", label(outcome), "reason", label(reason))
                .register(registry));
  }

  private static void countKeys(
      RangefenceClient client,
      MeterRegistry registry,
      String how,
      ToDoubleFunction<ClientStats> count) {
    FunctionCounter.builder("rangefence.client.keys", client, it -> count.applyAsDouble(it.stats()))
        .description("Keys read, by how they were answered")
        .tag("how", how)
        .register(registry);
  }

  private static String label(Enum<?> value) {
    return value == null ? "none" : value.name().toLowerCase(Locale.ROOT);
  }
}
