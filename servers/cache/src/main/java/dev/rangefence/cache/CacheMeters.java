package dev.rangefence.cache;

import dev.rangefence.protocol.CacheStats.Count;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Shows a cache's statistics as metrics, which are read only when somebody asks. */
final class CacheMeters {
  private static final String PREFIX = "rangefence.cache.";

  private CacheMeters() {}

  static void register(Cache cache, CacheSettings settings, MeterRegistry meters) {
    for (Count count : Count.values()) {
      String name = PREFIX + count.name().toLowerCase(Locale.ROOT).replace('_', '.');
      forget(name, meters);
      FunctionCounter.builder(name, cache, each -> each.count(count)).register(meters);
    }
    gauge("entries", cache, each -> each.shared().entries().count(), meters);
    gauge("memory.bytes", cache, each -> each.shared().entries().bytes(), meters);
    gauge("memory.limit.bytes", cache, _ -> settings.memoryBytes(), meters);
    gauge("leases.held", cache, each -> each.shared().leases().count(), meters);
  }

  private static void gauge(
      String name, Cache cache, ToDoubleFunction<Cache> value, MeterRegistry meters) {
    forget(PREFIX + name, meters);
    Gauge.builder(PREFIX + name, cache, value).register(meters);
  }

  /** A registry keeps the first meter of a name, which would go on showing an earlier cache. */
  private static void forget(String name, MeterRegistry meters) {
    meters.find(name).meters().forEach(meters::remove);
  }
}
