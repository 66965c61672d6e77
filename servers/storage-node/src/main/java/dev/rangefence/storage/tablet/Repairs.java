package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.storage.tablet.Command.Adopt;
import dev.rangefence.storage.tablet.Command.Cede;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;

/**
 * G15. A move is recorded in two logs, so a group that goes on from an older log may lack a tablet
 * that it was given. Placement finds out, and these steps mend it, or undo the mending. Logs from
 * before 0.5.0 may also cede a part of a tablet.
 */
final class Repairs {
  private Repairs() {}

  static boolean apply(Command.Repair repair, Tablets tablets, Edits edits) {
    return switch (repair) {
      case Cede(TabletRoute route, Interval part) -> cede(route, part, tablets, edits);
      case Adopt(TabletRoute route) -> adopt(route, tablets);
    };
  }

  private static boolean cede(TabletRoute route, Interval part, Tablets tablets, Edits edits) {
    Tablet whole = tablets.find(route, TabletPhase.SERVING);
    if (whole == null || !route.bounds().contains(part)) {
      return false;
    }
    edits.deleteRecords(part);
    tablets.remove(whole);
    for (Interval rest : route.bounds().minus(part)) {
      tablets.put(whole.part(rest, (long) (whole.bytes * rest.share() / route.bounds().share())));
    }
    return true;
  }

  /** A tablet that was handed over and never arrived is still whole here, so it is taken back. */
  private static boolean adopt(TabletRoute route, Tablets tablets) {
    Tablet sent = tablets.at(route.bounds().first());
    if (sent != null
        && sent.phase == TabletPhase.HANDED_OVER
        && sent.bounds().equals(route.bounds())) {
      sent.route = route;
      sent.phase = TabletPhase.SERVING;
      sent.destination = null;
      sent.watch(_ -> {});
      tablets.arrive(sent);
      return true;
    } else if (tablets.life == GroupLife.ACTIVE && tablets.overlapping(route.bounds()).isEmpty()) {
      tablets.arrive(Tablet.empty(route, TabletPhase.SERVING));
      return true;
    }
    return false;
  }
}
