package dev.rangefence.placement;

import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.ArrayList;
import java.util.List;

/**
 * One leader's tablets, summed up when a report changes them. The planners ask many times a tick,
 * and so a tick need not go through the tablets of a group in which nothing happens.
 */
final class GroupTablets {
  private static final long NEVER = -1;

  private List<TabletInfo> all = List.of();
  private List<TabletInfo> owned = List.of();
  private List<TabletRoute> routes = List.of();
  private List<TabletRoute> strays = List.of();
  private long lossesSeen = NEVER;
  private long bytes;
  private double share;
  private boolean moving;

  void update(List<TabletInfo> reported) {
    if (reported.equals(all)) {
      return;
    }
    all = reported;
    owned = new ArrayList<>(all.size());
    bytes = 0;
    moving = false;
    for (TabletInfo tablet : all) {
      moving |= tablet.phase() != TabletPhase.SERVING;
      if (tablet.phase().isOwned()) {
        owned.add(tablet);
        bytes += tablet.bytes();
      }
    }
    List<TabletRoute> now = owned.stream().map(TabletInfo::route).toList();
    if (!now.equals(routes)) {
      routes = now;
      share = routes.stream().mapToDouble(route -> route.bounds().share()).sum();
      lossesSeen = NEVER;
    }
  }

  List<TabletInfo> owned() {
    return owned;
  }

  /** Of the owned tablets, as are {@link #bytes} and {@link #share}. */
  List<TabletRoute> routes() {
    return routes;
  }

  long bytes() {
    return bytes;
  }

  /** Of all positions. */
  double share() {
    return share;
  }

  boolean isMoving() {
    return moving;
  }

  /** The owned tablets that the directory does not route here whole. */
  List<TabletRoute> strays(int group, Directory directory) {
    long losses = directory.lossesOf(group);
    strays =
        (losses == lossesSeen ? strays : routes)
            .stream().filter(route -> !directory.agreesWith(route)).toList();
    lossesSeen = losses;
    return strays;
  }
}
