package dev.rangefence.storage.tablet;

import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.List;

/**
 * A loader's entries in a group's log (I11). They pass no cache server and no guard, so they are
 * allowed only where nobody can have relied on a key's absence yet: in a cluster that was founded
 * closed, until the load is ended. The end is a floor, which goes with a tablet through splits and
 * moves, and which a loss of guards only raises.
 */
final class Loads {
  private Loads() {}

  static boolean apply(Command.LoadStep step, Tablets tablets, Edits edits) {
    return switch (step) {
      case Command.Load(Version version, List<Change> keys) -> load(version, keys, tablets, edits);
      case Command.EndLoad(List<TabletRoute> routes) -> end(routes, tablets);
    };
  }

  private static boolean load(Version version, List<Change> keys, Tablets tablets, Edits edits) {
    Tablet tablet = tablets.owned(keys.getFirst().key().position());
    if (tablet == null
        || !tablet.takesChanges()
        || !tablet.guards.admitsLoads()
        || !tablet.bounds().contains(keys.getLast().key().position())) {
      return false;
    }
    List<Change> fresh = edits.withoutRecords(keys);
    tablets.grow(tablet, edits.putFresh(fresh, version));
    fresh.forEach(tablet::noteChange);
    return true;
  }

  private static boolean end(List<TabletRoute> routes, Tablets tablets) {
    boolean all = true;
    for (TabletRoute route : routes) {
      Tablet tablet = tablets.find(route, TabletPhase.SERVING, TabletPhase.COPYING);
      if (tablet != null && tablet.guards.admitsLoads()) {
        tablet.guards.endLoads();
        tablets.put(tablet);
      }
      all &= tablet != null && tablet.isPastLoading();
    }
    return all;
  }
}
