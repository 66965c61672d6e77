package dev.rangefence.controller;

import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The cache servers that ask for a lease before there is a cluster. A new cluster has this
 * release's version, and would shut out those of an older one (I10). One loop only.
 */
final class EarlyServers {
  /** A server that runs asks the leader again within this time. */
  private static final Duration MEMORY = Duration.ofSeconds(3);

  private final Clock clock;
  private final Map<String, Long> outdatedHeardNanos = new TreeMap<>();

  EarlyServers(Clock clock) {
    this.clock = clock;
  }

  void onGreeting(String name, ClusterVersion release) {
    if (release.isAtLeast(ClusterVersion.CURRENT)) {
      outdatedHeardNanos.remove(name);
    } else {
      outdatedHeardNanos.put(name, clock.nanos());
    }
  }

  /** Adds a line for each to those of a {@link ReleaseCheck}. */
  List<String> addOutdatedTo(List<String> found) {
    outdatedHeardNanos.values().removeIf(nanos -> clock.nanos() - nanos > MEMORY.toNanos());
    return Stream.concat(
            found.stream(),
            outdatedHeardNanos.keySet().stream().map(name -> name + ReleaseCheck.IS_OLDER))
        .toList();
  }
}
