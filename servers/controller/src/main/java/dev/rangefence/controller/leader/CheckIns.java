package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.Claim;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.LeaseHolder;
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
  private final ControllerState state;
  private final Leases leases;
  private final Set<Long> renewed = new TreeSet<>();
  private final Set<Claim> released = new LinkedHashSet<>();
  private boolean anyHeard;
  private boolean anyAhead;

  CheckIns(ControllerState state, Leases leases) {
    this.leases = leases;
    this.state = state;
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
   * The command that expires the servers that have not checked in, and frees the released ranges.
   * Null until those leases have run out.
   */
  public Command.@Nullable Distrust forTheSilent() {
    List<Long> silent = silent();
    return anyHeard && leases.outwait(silent)
        ? new Command.Distrust(silent, List.copyOf(released))
        : null;
  }

  private List<Long> silent() {
    return state.holders().stream()
        .map(LeaseHolder::id)
        .filter(id -> !renewed.contains(id))
        .toList();
  }
}
