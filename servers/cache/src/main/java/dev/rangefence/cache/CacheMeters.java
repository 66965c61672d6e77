package dev.rangefence.cache;

import dev.rangefence.cache.front.Front;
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
      String name = count.name().toLowerCase(Locale.ROOT).replace('_', '.');
      counter(name, helpFor(count), cache, each -> each.count(count), meters);
    }
    counter(
        "paused.writes",
        "Times that a write waited, so that a snapshot could finish",
        cache,
        each -> each.shared().pauses().waits(),
        meters);
    gauge("entries", "Keys in memory", cache, each -> each.shared().entries().count(), meters);
    gauge(
        "memory.bytes",
        "Memory that keys, values and their index take",
        cache,
        each -> each.shared().entries().bytes(),
        meters);
    gauge(
        "memory.limit.bytes",
        "The limit on that memory",
        cache,
        _ -> settings.memoryBytes(),
        meters);
    gauge(
        "leases.held",
        "Read leases that clients hold",
        cache,
        each -> each.shared().leases().count(),
        meters);
    gauge(
        "front.trouble",
        "1 while a fronted table is not served from memory here",
        cache,
        each -> each.frontProblem().isPresent() ? 1 : 0,
        meters);
    Front.commitWaits(meters);
  }

  private static void counter(
      String name, String help, Cache cache, ToDoubleFunction<Cache> value, MeterRegistry meters) {
    forget(PREFIX + name, meters);
    FunctionCounter.builder(PREFIX + name, cache, value).description(help).register(meters);
  }

  private static void gauge(
      String name, String help, Cache cache, ToDoubleFunction<Cache> value, MeterRegistry meters) {
    forget(PREFIX + name, meters);
    Gauge.builder(PREFIX + name, cache, value).description(help).register(meters);
  }

  /** A registry keeps the first meter of a name, which would go on showing an earlier cache. */
  private static void forget(String name, MeterRegistry meters) {
    meters.find(name).meters().forEach(meters::remove);
  }

  private static String helpFor(Count count) {
    return switch (count) {
      case READS -> "Keys that were asked for";
      case HITS -> "Keys answered at once from memory";
      case UNCHANGED -> "Keys answered without their value, which the client held";
      case STORAGE_READS -> "Keys whose value or version was read from storage";
      case BACKUP_READS -> "Storage reads for keys that another server owns";
      case REDIRECTS -> "Keys whose reader was sent to another server";
      case SHED -> "Keys whose read or write was refused for overload";
      case WRITES -> "Writes that were asked for";
      case STORAGE_WRITES -> "Writes sent to storage";
      case FENCED_WRITES -> "Writes that storage refused for their token";
      case UNKNOWN_WRITES -> "Writes that ended with an unknown outcome";
      case LEASES_GRANTED -> "Read leases given to clients";
      case LEASES_RECALLED -> "Read leases taken back for a write or a move";
      case EVICTIONS -> "Entries dropped for want of memory";
      case HANDOVER_BYTES -> "Bytes of values taken over from previous owners";
      case HANDOVER_CHECKS -> "Entries taken over whose version storage had to confirm";
      case HANDOVER_ADOPTED -> "Entries taken over and served without asking storage";
      case KEYS_LISTED -> "Keys scanned, so that others are known to be absent";
      case LISTING_HITS -> "Pages of listings answered from memory";
      case STORAGE_LISTINGS -> "Pages of listings read from storage";
      case REFUSED_WRITES -> "Writes refused, other than by a redirect";
      case STALLED_WRITES -> "Writes that storage had not answered after a second";
      case REPEATED_READS -> "Reads of very hot keys that were answered in place of their owners";
    };
  }
}
