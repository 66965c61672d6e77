package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.LeaseMessage.LeaseEnded;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.LeaseHolder;
import dev.rangefence.core.internal.Invariant;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Times the leases (L2, L3).
 *
 * <pre>
 * renewable --deadline, or L8--> doomed --deadline--> expiry submitted --commit--> ended
 * </pre>
 *
 * <p>Deadlines are not replicated. A new leader starts each at a full term, which is after any that
 * an earlier leader promised, since that one confirmed its leadership after the renewal arrived. A
 * lease is doomed before its expiry is submitted, so no renewal can slip in before the commit.
 *
 * <p>Expiring late is always safe. When no server at all is heard, the fault is more likely here,
 * and nobody could take the ranges anyway. So nothing expires until one is heard again, and the
 * others then get a term to follow it: a controller outage does not empty the cache (L4). For the
 * same reason all times here are by an {@link AttentiveClock}.
 */
final class Leases {
  private static final Logger LOG = System.getLogger(Leases.class.getName());
  private static final Duration CHECK_PAUSE = Duration.ofMillis(100);

  /** Three missed renewals. */
  private static final Duration SILENCE = Duration.ofMillis(1500);

  private final LeaderTerm reign;
  private final ControllerState ledger;
  private final AttentiveClock clock;
  private final NavigableMap<Long, ServerRecord> tenants = new TreeMap<>();
  private final Map<String, List<ServerRecord>> byName = new HashMap<>();
  private long anyHeardNanos;
  private long lastJoinNanos;
  private boolean abdicated;

  Leases(LeaderTerm reign, ControllerState ledger) {
    this.reign = reign;
    this.ledger = ledger;
    this.clock = new AttentiveClock(reign);
    ledger.holders().forEach(this::admit);
    this.anyHeardNanos = clock.nanos();
    this.lastJoinNanos = clock.nanos();
    reign.every(CHECK_PAUSE, this::check);
  }

  @Nullable ServerRecord get(long lease) {
    return tenants.get(lease);
  }

  /** Oldest first. */
  Collection<ServerRecord> all() {
    return tenants.values();
  }

  /** A restarted server shares its name with its former lease until that runs out. */
  @Nullable ServerRecord newestNamed(String name) {
    List<ServerRecord> namesakes = byName.get(name);
    return namesakes == null ? null : namesakes.getLast();
  }

  boolean anyJoinedWithin(Duration period) {
    return !clock.passed(period, lastJoinNanos);
  }

  Duration timeLeft(ServerRecord tenant) {
    return Duration.ofNanos(Math.max(0, tenant.deadlineNanos - clock.nanos()));
  }

  boolean isPresent(ServerRecord tenant) {
    return tenant.link != null
        && tenant.renewing
        && !tenant.doomed
        && !clock.passed(SILENCE, tenant.heardNanos);
  }

  boolean isDrained(ServerRecord tenant) {
    LeaseHolder holder = ledger.holder(tenant.id());
    return tenant.leaving || holder == null || holder.drained();
  }

  State stateOf(ServerRecord tenant) {
    if (!isPresent(tenant)) {
      return State.SILENT;
    }
    if (isDrained(tenant)) {
      return State.DRAINING;
    }
    return tenant.unfit ? State.UNFIT : State.UP;
  }

  List<ServerRecord> inState(State state) {
    return all().stream().filter(tenant -> stateOf(tenant) == state).toList();
  }

  /** Throws unless there is a record for each lease and no other, and none is due too late. */
  void checkInvariants() {
    List<Long> live = ledger.holders().stream().map(LeaseHolder::id).toList();
    Invariant.check(
        live.equals(List.copyOf(tenants.keySet())), "each lease is timed, and no other");
    Invariant.check(
        byName.values().stream().mapToInt(List::size).sum() == tenants.size(),
        "only current leases are indexed");
    for (ServerRecord tenant : all()) {
      Invariant.check(
          byName.getOrDefault(tenant.server.name(), List.of()).contains(tenant),
          "a lease is indexed by its name");
      Invariant.check(
          timeLeft(tenant).toNanos() <= tenant.termNanos, "a lease has at most one term left (L2)");
      Invariant.check(
          tenant.deadlineNanos - tenant.heardNanos >= tenant.termNanos,
          "a renewal is good for a term (L2)");
    }
  }

  /** Starts a new term from now, and says whether it did. Nothing is promised until confirmed. */
  boolean renew(ServerRecord tenant) {
    if (tenant.doomed) {
      return false;
    }
    long now = clock.nanos();
    // A newcomer says nothing about the others, and must not keep a crashed forerunner's ranges.
    if (clock.passed(SILENCE, anyHeardNanos) && tenant.joinedNanos - anyHeardNanos <= 0) {
      all().forEach(this::reprieve);
    }
    anyHeardNanos = now;
    tenant.heardNanos = now;
    tenant.deadlineNanos = now + tenant.termNanos;
    tenant.reprieved = false;
    return true;
  }

  /** Stops renewing a lease, which then runs out. */
  void doom(ServerRecord tenant, String why) {
    if (!tenant.doomed) {
      tenant.doomed = true;
      LOG.log(Level.WARNING, "lease " + tenant.id() + " of " + tenant.server.name() + " " + why);
    }
  }

  /** Ends the lease of a server that is leaving, once nothing names it. */
  void retireIfEmpty(ServerRecord tenant) {
    LeaseHolder holder = tenant.leaving && !tenant.ending ? ledger.holder(tenant.id()) : null;
    if (holder != null && holder.drained() && !ledger.ranges().names(tenant.id())) {
      tenant.ending = true;
      reign.commit(new Command.Retire(tenant.id())).thenRun(() -> tenant.ending = false);
    }
  }

  void onApplied(Effects effects) {
    effects.joined.forEach(server -> admit(Objects.requireNonNull(ledger.holder(server.id()))));
    effects.assigned.forEach(
        (lease, assigned) -> Objects.requireNonNull(get(lease)).send(assigned));
    for (long lease : effects.ended) {
      ServerRecord tenant = Objects.requireNonNull(tenants.remove(lease));
      List<ServerRecord> namesakes = Objects.requireNonNull(byName.get(tenant.server.name()));
      namesakes.remove(tenant);
      byName.remove(tenant.server.name(), List.of());
      tenant.doomed = true;
      tenant.send(new LeaseEnded());
    }
  }

  private void admit(LeaseHolder holder) {
    lastJoinNanos = clock.nanos();
    ServerRecord tenant = new ServerRecord(holder.server(), holder.term().toNanos(), clock.nanos());
    tenants.put(holder.id(), tenant);
    byName.computeIfAbsent(holder.server().name(), _ -> new ArrayList<>()).add(tenant);
  }

  private void reprieve(ServerRecord tenant) {
    if (!tenant.doomed && !tenant.reprieved) {
      tenant.reprieved = true;
      tenant.deadlineNanos = clock.nanos() + tenant.termNanos;
    }
  }

  private void check() {
    boolean deaf = clock.passed(SILENCE, anyHeardNanos);
    long now = clock.nanos();
    for (ServerRecord tenant : all()) {
      if (now - tenant.deadlineNanos >= 0 && !tenant.ending && (tenant.doomed || !deaf)) {
        doom(tenant, "has run out");
        tenant.ending = true;
        reign.commit(new Command.Expire(tenant.id()));
      }
      retireIfEmpty(tenant);
    }
    // Servers that crash close their sessions. Open but silent ones point at this machine's links.
    if (deaf && !abdicated && all().stream().filter(tenant -> tenant.link != null).count() > 1) {
      abdicated = true;
      reign.abdicate("this controller hears no cache server");
    }
  }
}
