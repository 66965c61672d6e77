package dev.rangefence.controller;

import static java.util.stream.Collectors.joining;

import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cache servers whose leases ran out, and that have not joined again. Every controller reads
 * this off its log, so it outlasts a change of leaders. Any thread may ask.
 */
final class ExpiredServers {
  /** A server that was removed by force must not be a problem for ever. */
  private static final Duration MEMORY = Duration.ofHours(1);

  private static final int MOST_NAMED = 10;

  private record Expiry(CacheServer server, long atNanos) {}

  private final Clock clock;
  private final Map<String, Expiry> byName = new LinkedHashMap<>();

  ExpiredServers(Clock clock) {
    this.clock = clock;
  }

  synchronized void onApplied(Effects effects, ControllerState state) {
    effects.joined.forEach(server -> byName.remove(server.name()));
    for (CacheServer server : effects.expired) {
      // A restarted server has joined before its former lease runs out.
      if (state.holders().stream().noneMatch(it -> it.server().name().equals(server.name()))) {
        forgetOld();
        byName.put(server.name(), new Expiry(server, clock.nanos()));
      }
    }
  }

  synchronized List<ExpiredServer> list() {
    forgetOld();
    return byName.values().stream()
        .map(expiry -> new ExpiredServer(expiry.server().name(), expiry.server().address()))
        .toList();
  }

  Optional<String> problem() {
    List<ExpiredServer> all = list();
    String names = all.stream().limit(MOST_NAMED).map(ExpiredServer::name).collect(joining(", "));
    String more = all.size() > MOST_NAMED ? " and " + (all.size() - MOST_NAMED) + " more" : "";
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of("expired, and not back since: " + names + more);
  }

  private void forgetOld() {
    byName.values().removeIf(expiry -> clock.nanos() - expiry.atNanos() > MEMORY.toNanos());
  }
}
