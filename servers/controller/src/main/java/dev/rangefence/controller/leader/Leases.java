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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times the leases (L2, L3).
 *
 * <pre>
 * renewable --deadline, or L8--> doomed --deadline--> expiry submitted --commit--> ended
 * </pre>
 *
 * <p>Deadlines are not replicated. A new leader starts each at a full term, which is after any that
 * an earlier leader promised, since that one confirmed its leaderTerm after the renewal arrived. A
 * lease is doomed before its expiry is submitted, so no renewal can slip in before the commit.
 *
 * <p>Expiring late is always safe. When no server at all is heard, the fault is more likely here,
 * and nobody could take the ranges anyway. So nothing expires until one is heard again, and the
 * others then get a term to follow it: a controller outage does not empty the cache (L4). For the
 * same reason all times here are by an {@link AttentiveClock}, and {@link Patience} may put off an
 * expiry.
 */
final class Leases {
  private static final Logger LOG = System.getLogger(Leases.class.getName());
  private static final Duration CHECK_PAUSE = Duration.ofMillis(50);

  /** Three missed renewals. */
  private static final Duration SILENCE = Duration.ofMillis(1500);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final AttentiveClock clock;
  private final Patience patience;
  private final NavigableMap<Long, ServerRecord> servers = new TreeMap<>();
  private final Map<String, List<ServerRecord>> byName = new HashMap<>();
  private long anyHeardNanos;
  private long lastJoinNanos;

  Leases(LeaderTerm leaderTerm, ControllerState state, BooleanSupplier databaseInDoubt) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.clock = new AttentiveClock(leaderTerm);
    this.patience = new Patience(clock, databaseInDoubt);
    state.holders().forEach(this::admit);
    this.anyHeardNanos = clock.nanos();
    this.lastJoinNanos = clock.nanos();
    leaderTerm.every(CHECK_PAUSE, this::checkNowAndAtTheNextDeadline);
  }

  @Nullable ServerRecord get(long lease) {
    return servers.get(lease);
  }

  /** Oldest first. */
  Collection<ServerRecord> all() {
    return servers.values();
  }

  /** A restarted server shares its name with its former lease until that runs out. */
  @Nullable ServerRecord newestNamed(String name) {
    List<ServerRecord> namesakes = byName.get(name);
    return namesakes == null ? null : namesakes.getLast();
  }

  /** Leases are numbered as they begin. Zero if there is none. */
  long newestId() {
    return servers.isEmpty() ? 0 : servers.lastKey();
  }

  boolean anyJoinedWithin(Duration period) {
    return !clock.passed(period, lastJoinNanos);
  }

  /** Whether no server at all has renewed lately. */
  boolean isDeaf() {
    return clock.passed(SILENCE, anyHeardNanos);
  }

  Duration timeLeft(ServerRecord server) {
    return Duration.ofNanos(Math.max(0, server.deadlineNanos - clock.nanos()));
  }

  boolean isPresent(ServerRecord server) {
    return server.link != null
        && server.renewing
        && !server.doomed
        && !clock.passed(SILENCE, server.heardNanos);
  }

  boolean isDrained(ServerRecord server) {
    LeaseHolder holder = state.holder(server.id());
    return server.leaving || holder == null || holder.drained();
  }

  State stateOf(ServerRecord server) {
    if (!isPresent(server)) {
      return State.SILENT;
    }
    if (isDrained(server)) {
      return State.DRAINING;
    }
    if (server.unfit || hasItsAllowance(server)) {
      return State.UNFIT;
    }
    return server.warming ? State.WARMING : State.UP;
  }

  /** Whether the controllers may pick this server for a move that could wait. */
  boolean takesMoves(ServerRecord server) {
    return stateOf(server) == State.UP && server.storageTroubles.isEmpty();
  }

  boolean hasItsAllowance(ServerRecord server) {
    return server.isOnTrial()
        && state.ranges().ownedBy(server.id()).size() + server.arriving >= server.allowance;
  }

  List<ServerRecord> inState(State wanted) {
    return all().stream().filter(server -> stateOf(server) == wanted).toList();
  }

  /** Throws unless there is a record for each lease and no other, and none is due too late. */
  void checkInvariants() {
    List<Long> live = state.holders().stream().map(LeaseHolder::id).toList();
    Invariant.check(
        live.equals(List.copyOf(servers.keySet())), "each lease is timed, and no other");
    Invariant.check(
        byName.values().stream().mapToInt(List::size).sum() == servers.size(),
        "only current leases are indexed");
    for (ServerRecord server : all()) {
      Invariant.check(
          byName.getOrDefault(server.name(), List.of()).contains(server),
          "a lease is indexed by its name");
      Invariant.check(
          timeLeft(server).toNanos() <= server.termNanos, "a lease has at most one term left (L2)");
      Invariant.check(
          server.deadlineNanos - server.heardNanos >= server.termNanos,
          "a renewal is good for a term (L2)");
    }
  }

  /** Starts a new term from now, and says whether it did. Nothing is promised until confirmed. */
  boolean renew(ServerRecord server) {
    if (server.doomed) {
      return false;
    }
    long now = clock.nanos();
    // When the first server is heard after a silence of all, the others get a term to follow. A
    // server that joined during the silence does not count, or a restart would prolong its own
    // former lease.
    if (isDeaf() && server.joinedNanos - anyHeardNanos <= 0) {
      all().forEach(this::reprieve);
    }
    if (server.renewing && clock.passed(SILENCE, server.heardNanos)) {
      patience.onLateRenewal();
    }
    anyHeardNanos = now;
    server.heardNanos = now;
    server.deadlineNanos = now + server.termNanos;
    server.reprieved = false;
    server.silentBefore = Duration.ZERO;
    return true;
  }

  /** Stops renewing a lease, which then runs out. */
  void doom(ServerRecord server, String why) {
    if (!server.doomed) {
      server.doomed = true;
      LOG.log(Level.WARNING, "lease " + server.id() + " of " + server.name() + " " + why);
    }
  }

  /** Ends the lease of a server that is leaving, once nothing names it. */
  void retireIfEmpty(ServerRecord server) {
    LeaseHolder holder = server.leaving && !server.ending ? state.holder(server.id()) : null;
    if (holder != null && holder.drained() && !state.ranges().names(server.id())) {
      server.ending = true;
      leaderTerm.commit(new Command.Retire(server.id())).thenRun(() -> server.ending = false);
    }
  }

  void onApplied(Effects effects) {
    effects.joined.forEach(
        server -> admit(Objects.requireNonNull(state.holder(server.id()))).warming = true);
    effects.assigned.forEach(
        (lease, assigned) -> Objects.requireNonNull(get(lease)).send(assigned));
    for (long lease : effects.ended) {
      ServerRecord server = Objects.requireNonNull(servers.remove(lease));
      List<ServerRecord> namesakes = Objects.requireNonNull(byName.get(server.name()));
      namesakes.remove(server);
      byName.remove(server.name(), List.of());
      server.doomed = true;
      server.send(new LeaseEnded());
    }
  }

  private ServerRecord admit(LeaseHolder holder) {
    lastJoinNanos = clock.nanos();
    ServerRecord server = new ServerRecord(holder.server(), holder.term().toNanos(), clock.nanos());
    servers.put(holder.id(), server);
    byName.computeIfAbsent(holder.server().name(), _ -> new ArrayList<>()).add(server);
    return server;
  }

  private void reprieve(ServerRecord server) {
    if (!server.doomed && !server.reprieved) {
      server.reprieved = true;
      server.deadlineNanos = clock.nanos() + server.termNanos;
    }
  }

  private boolean isSilentOnOpenSession(ServerRecord server) {
    return server.link != null && !server.doomed && clock.passed(SILENCE, server.heardNanos);
  }

  private boolean isRestarted(ServerRecord server) {
    return !server.equals(newestNamed(server.name()));
  }

  /** A dead server's ranges take no writes until its expiry, so that must not wait for a tick. */
  private void checkNowAndAtTheNextDeadline() {
    check();
    long now = clock.nanos();
    all().stream()
        .mapToLong(server -> server.deadlineNanos - now)
        .filter(leftNanos -> leftNanos > 0 && leftNanos < CHECK_PAUSE.toNanos())
        .min()
        .ifPresent(leftNanos -> leaderTerm.after(Duration.ofNanos(leftNanos), this::check));
  }

  private void check() {
    boolean deaf = isDeaf();
    long now = clock.nanos();
    int silent = (int) all().stream().filter(this::isSilentOnOpenSession).count();
    for (ServerRecord server : all()) {
      if (now - server.deadlineNanos >= 0
          && !server.ending
          && (server.doomed
              || (!deaf && patience.isOver(server, isRestarted(server), silent, servers.size())))) {
        doom(server, "has run out");
        server.ending = true;
        leaderTerm.commit(new Command.Expire(server.id()));
      }
      retireIfEmpty(server);
    }
  }
}
