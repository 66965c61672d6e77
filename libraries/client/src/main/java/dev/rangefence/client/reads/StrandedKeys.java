package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds the attempts at keys while no server answers. They can be seconds of a busy client's reads,
 * and to route each anew ten times a second would keep the loop from its timeouts and its links. So
 * only the first key of each owner looks for a route, and the others follow once it has one.
 */
final class StrandedKeys {
  private record Attempt(Query<?> query, int slot, Runnable make) {}

  private final Router router;
  private final Map<Address, List<Attempt>> byOwner = new HashMap<>();

  StrandedKeys(Router router) {
    this.router = router;
  }

  void add(Query<?> query, int slot, @Nullable Connection owner, Runnable attempt) {
    if (owner == null) {
      router.awaitRoute(query, null, attempt);
      leaveToSql(query, slot);
      return;
    }
    List<Attempt> all = byOwner.computeIfAbsent(owner.address(), unused -> new ArrayList<>());
    if (all.isEmpty()) {
      router.awaitRoute(query, owner, () -> review(owner.address(), all));
    } else {
      router.noteNoRoute(query, owner);
    }
    all.add(new Attempt(query, slot, attempt));
    leaveToSql(query, slot);
  }

  /**
   * The caller of a fronted read can ask its database, so it waits for no lasting outage. Its
   * attempt stays in line, and so keeps the client looking for a server.
   */
  private void leaveToSql(Query<?> query, int slot) {
    Failure why = query.obstacle;
    if (why != null
        && query.needs(slot)
        && Fronted.hasPrefix(query.set().key(slot))
        && router.isBlackedOut()) {
      Reason reason = why.reason() == Reason.DENIED ? Reason.DENIED : Reason.UNAVAILABLE;
      query.fail(new Failure(reason, "no cache server has answered for 1 s: " + why.detail()));
    }
  }

  private void review(Address address, List<Attempt> all) {
    all.removeIf(attempt -> !attempt.query.needs(attempt.slot));
    if (!all.isEmpty()) {
      Attempt first = all.get(0);
      Key key = first.query.set().key(first.slot);
      Connection owner = router.owner(key);
      boolean out = owner != null && owner.problem() != null;
      Connection deputy = out ? router.deputy(key) : null;
      if (deputy != null) {
        deputy.window().startSlowly(); // The owner may be back in a moment too.
      } else if (out) {
        router.awaitRoute(first.query, owner, () -> review(address, all));
        all.forEach(attempt -> attempt.query.obstacle = first.query.obstacle);
        List.copyOf(all).forEach(attempt -> leaveToSql(attempt.query, attempt.slot));
        return;
      }
    }
    byOwner.remove(address);
    all.forEach(attempt -> attempt.make.run());
  }
}
