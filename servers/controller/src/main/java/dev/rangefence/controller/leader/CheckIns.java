package dev.rangefence.controller.leader;

import static java.util.Objects.requireNonNull;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.LeaseHolder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the cache servers tell a leader for which storage has yet to vouch. It decides the one case
 * that storage cannot: its highest token is the reserved one (M5). Either the last leader died
 * before it recorded a move, or these controllers are a copy that has forgotten that record.
 *
 * <p>In the second case the move's two servers are both known, since a join uses up a token. A
 * server that has heard of the record gives up its lease before it renews here (I5). So if all have
 * renewed, none serves under the token. Otherwise the silent ones are waited out and expired, and
 * the range, whose last known owner is silent or has released it, is taken as from a server that
 * may still be serving on storage's word (L10).
 */
public final class CheckIns {
  /** As long as any lease gets under a leader that has not heard it (L11). */
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final long sinceNanos;
  private final Set<Long> renewed = new TreeSet<>();
  private final Set<Claim> released = new LinkedHashSet<>();
  private boolean anyHeard;
  private boolean anyAhead;

  CheckIns(LeaderTerm leaderTerm, ControllerState state, Leases leases) {
    this.leases = leases;
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.sinceNanos = leaderTerm.nanos();
  }

  void onHello(@Nullable LeaseHolder holder, long changesHeard) {
    anyHeard = true;
    anyAhead |= holder != null && changesHeard > holder.changes();
  }

  /** A session's first renewal comes after all the releases that it repeats. */
  void onRenewal(long lease) {
    renewed.add(lease);
  }

  void onReleased(Claim claim) {
    released.add(claim);
  }

  /** Whether a server has heard of a change that the controllers do not know. */
  public boolean showForgetting() {
    return anyAhead;
  }

  /** Whether no server can be serving under the reserved token. */
  public boolean areComplete() {
    return silent().isEmpty();
  }

  /**
   * What makes up for the silent servers, or null while they must be waited for. A welcome extends
   * a lease too, so they are first doomed, and then waited out like any other (L3).
   */
  public Command.@Nullable Distrust forTheSilent() {
    List<LeaseHolder> silent = silent();
    if (!anyHeard || !leaderTerm.passed(PATIENCE, sinceNanos)) {
      return null;
    }
    List<ServerRecord> records =
        silent.stream().map(holder -> requireNonNull(leases.get(holder.id()))).toList();
    records.forEach(server -> leases.doom(server, "is no longer renewed, since it is silent"));
    return records.stream().allMatch(server -> leases.timeLeft(server).isZero())
        ? new Command.Distrust(silent.stream().map(LeaseHolder::id).toList(), List.copyOf(released))
        : null;
  }

  private List<LeaseHolder> silent() {
    return state.holders().stream().filter(holder -> !renewed.contains(holder.id())).toList();
  }
}
