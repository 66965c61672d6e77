package dev.rangefence.client.routing;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Counts the servers of which something was seen in the last ten seconds. */
final class RecentServers {
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;

  /** When each was last added, oldest first. */
  private final Map<Address, Long> seen = new LinkedHashMap<>();

  RecentServers(Clock clock) {
    this.clock = clock;
  }

  void add(Address server) {
    seen.remove(server);
    seen.put(server, clock.nanos());
  }

  int count() {
    Iterator<Long> times = seen.values().iterator();
    while (times.hasNext() && clock.nanos() - times.next() > MEMORY_NANOS) {
      times.remove();
    }
    return seen.size();
  }
}
