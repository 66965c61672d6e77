package dev.rangefence.client.routing;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Counts the servers of which something has been seen lately. */
final class RecentServers {
  private final Clock clock;
  private final long memoryNanos;

  /** When each was last added, oldest first. */
  private final Map<Address, Long> seen = new LinkedHashMap<>();

  RecentServers(Clock clock, Duration memory) {
    this.clock = clock;
    this.memoryNanos = memory.toNanos();
  }

  void add(Address server) {
    seen.remove(server);
    seen.put(server, clock.nanos());
  }

  int count() {
    Iterator<Long> times = seen.values().iterator();
    while (times.hasNext() && clock.nanos() - times.next() > memoryNanos) {
      times.remove();
    }
    return seen.size();
  }
}
