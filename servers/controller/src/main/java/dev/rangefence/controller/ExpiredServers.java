package dev.rangefence.controller;

import static java.util.stream.Collectors.toSet;

import dev.rangefence.control.admin.ExpiredServer;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.ServerNotes.Expiry;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The cache servers whose leases ran out, and that have not joined again. Every controller reads
 * this off its log, and keeps it in its snapshots. One loop only.
 */
final class ExpiredServers {
  /** A server that was removed by force must not be a problem for ever. */
  private static final Duration MEMORY = Duration.ofHours(1);

  private final Clock clock;

  ExpiredServers(Clock clock) {
    this.clock = clock;
  }

  void onApplied(Effects effects, ControllerState state) {
    state.notes().countDepartures(effects);
    Map<String, Expiry> byName = state.notes().expired();
    effects.joined.forEach(server -> byName.remove(server.name()));
    if (!effects.expired.isEmpty()) {
      effects.expired.forEach(it -> byName.put(it.name(), new Expiry(it, clock.wallMillis())));
      prune(state);
    }
  }

  List<ExpiredServer> list(ControllerState state) {
    prune(state);
    return state.notes().expired().values().stream()
        .map(expiry -> new ExpiredServer(expiry.server().name(), expiry.server().address()))
        .toList();
  }

  /** A restarted server joins before its former lease runs out. */
  private void prune(ControllerState state) {
    Set<String> leased = state.holders().stream().map(it -> it.server().name()).collect(toSet());
    Map<String, Expiry> byName = state.notes().expired();
    byName.keySet().removeAll(leased);
    byName
        .values()
        .removeIf(expiry -> clock.wallMillis() - expiry.wallMillis() > MEMORY.toMillis());
  }
}
