package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Range;
import dev.rangefence.protocol.map.CacheServer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The cache servers that may still be using a former database (H6): their leases ended before they
 * had closed their gates, and their guards stand there. Those of release 0.3.2 may also have
 * acknowledged commits that nobody else knows of.
 *
 * <p>A lease stops counting once its ranges are fenced, which the former database then shows. Until
 * then the map names the lease, so a new leader knows of it too.
 */
final class Absentees {
  private final ControllerState state;

  /** The target of a move may write before the map names it. */
  private final Set<CacheServer> heldLately = new HashSet<>();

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

  List<String> names() {
    Set<CacheServer> suspects = new HashSet<>(heldLately);
    for (Range range : state.ranges().all()) {
      CacheServer shown = range.isFenced() ? null : state.server(range.shownOwner());
      if (shown != null) {
        suspects.add(shown);
      }
    }
    Set<String> names = new TreeSet<>();
    suspects.stream()
        .filter(server -> state.holder(server.id()) == null && !heard.contains(server))
        .forEach(server -> names.add(server.name()));
    return List.copyOf(names);
  }

  private void noteHolders() {
    state.holders().stream()
        .filter(holder -> holder.changes() > 0)
        .forEach(holder -> heldLately.add(holder.server()));
  }
}
