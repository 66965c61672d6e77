package dev.rangefence.store.replicated;

import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.Lookup;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A store's copy of the directory. It is fetched whole at the start, so that a controller outage
 * finds it complete, and after that a page at a time where it has proved wrong. A {@link
 * RouteWatch} keeps the rest current.
 */
final class Routes {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int MAX_DOUBTS = 64;

  final Directory directory = new Directory();
  private final Loop loop;
  private final PlacementCaller placement;
  private final Consumer<GroupRoute> onGroup;
  private final Set<Long> doubted = new LinkedHashSet<>();
  private boolean fetching;
  private boolean closed;

  Routes(Loop loop, PlacementCaller placement, Consumer<GroupRoute> onGroup) {
    this.loop = loop;
    this.placement = placement;
    this.onGroup = onGroup;
  }

  /** Asks for the route of {@code position} again, soon. */
  void doubt(long position) {
    if (doubted.size() < MAX_DOUBTS) {
      doubted.add(position);
    }
    if (!fetching) {
      fetch();
    }
  }

  void close() {
    closed = true;
    placement.close();
  }

  private void fetch() {
    List<Interval> gaps = directory.gaps(Interval.ALL);
    fetching = !closed && !(gaps.isEmpty() && doubted.isEmpty());
    if (fetching) {
      long position = doubted.isEmpty() ? gaps.getFirst().first() : doubted.iterator().next();
      doubted.remove(position);
      placement
          .call(new Lookup(position), TIMEOUT)
          .whenComplete((reply, _) -> {
            boolean news = reply instanceof PlacementMessage.Routes page && learn(page);
            loop.schedule(news ? Duration.ZERO : PAUSE, this::fetch);
          });
    }
  }

  boolean learn(PlacementMessage.Routes page) {
    page.groups().forEach(onGroup);
    boolean news = false;
    for (TabletRoute route : page.tablets()) {
      news |= directory.learn(route);
      doubted.removeIf(route.bounds()::contains);
    }
    return news;
  }
}
