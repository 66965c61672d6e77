package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.LeaseHolder;
import dev.rangefence.controller.state.Range;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The cache servers that may still be using a former database (H6): their leases ended before they
 * had closed their gates, and their guards stand there. Those of release 0.3.2 may also have
 * acknowledged commits that nobody else knows of.
 *
 * <p>A lease stops counting once its ranges are fenced, which the former database then shows. Until
 * then the map names the lease, so a new leader knows of it too.
 */
final class Absentees {
  /** A lease, and the name under which the database knows it. */
  record Absentee(CacheServer server, HolderId holder) {
    static Absentee of(LeaseHolder lease) {
      return new Absentee(lease.server(), new HolderId(lease.nonce()));
    }
  }

  private final ControllerState state;

  /** The target of a move may write before the map names it. */
  private final Set<Absentee> heldLately = new HashSet<>();

  private final Set<CacheServer> heard = new HashSet<>();

  Absentees(ControllerState state) {
    this.state = state;
    noteHolders();
  }

  /** The admitted instance has just been seen, and every gate is told to open to it. */
  void onAdmittedInUse() {
    heard.clear();
    heldLately.clear();
    noteHolders();
  }

  /** The process that held these leases has closed its gate, and reported its mark. */
  void onFinalMark(Collection<CacheServer> leases) {
    heard.addAll(leases);
  }

  List<Absentee> all() {
    Set<Absentee> suspects = new HashSet<>(heldLately);
    for (Range range : state.ranges().all()) {
      LeaseHolder shown = range.isFenced() ? null : state.namedHolder(range.shownOwner());
      if (shown != null) {
        suspects.add(Absentee.of(shown));
      }
    }
    return suspects.stream()
        .filter(each -> state.holder(each.server().id()) == null && !heard.contains(each.server()))
        .toList();
  }

  private void noteHolders() {
    state.holders().stream()
        .filter(holder -> holder.changes() > 0)
        .forEach(holder -> heldLately.add(Absentee.of(holder)));
  }
}
