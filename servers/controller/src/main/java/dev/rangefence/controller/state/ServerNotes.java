package dev.rangefence.controller.state;

import dev.rangefence.protocol.map.CacheServer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the controllers remember of cache servers beside their leases. No command's outcome depends
 * on it, so replicas may differ here, and snapshots from before 0.4.1 have none of it.
 */
public final class ServerNotes {
  /** A lease that ran out, and when a controller applied that. */
  public record Expiry(CacheServer server, long wallMillis) {}

  /** As a snapshot holds them. */
  record Image(List<Long> barred, List<Expiry> expired) {}

  /** The leases that their clients could not reach, until they have passed their trial (L8). */
  final Set<Long> barred = new TreeSet<>();

  private final Map<String, Expiry> expired = new LinkedHashMap<>();

  ServerNotes() {}

  public boolean isBarred(long lease) {
    return barred.contains(lease);
  }

  /** By the server's name. The caller keeps it up to date, since that takes a clock. */
  public Map<String, Expiry> expired() {
    return expired;
  }

  Image image() {
    return new Image(List.copyOf(barred), List.copyOf(expired.values()));
  }

  void restore(Image image) {
    barred.addAll(image.barred());
    image.expired().forEach(expiry -> expired.put(expiry.server().name(), expiry));
  }
}
