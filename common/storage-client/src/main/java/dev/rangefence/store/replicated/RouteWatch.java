package dev.rangefence.store.replicated;

import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.Lookup;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Reads the directory round and round for one process, so that an outage of the controllers finds
 * no store with a route to a group that has ended, which can redirect nobody.
 */
final class RouteWatch implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Bounds what a large cluster asks of its controllers. */
  private static final Duration PAUSE_PER_ROUTE = Duration.ofMillis(10);

  private final Loop loop;
  private final PlacementCaller placement;
  private final Consumer<PlacementMessage.Routes> onPage;
  private long position = Long.MIN_VALUE;
  private volatile boolean closed;

  /** Starts, from any thread. Closing the watch closes {@code placement}. */
  RouteWatch(Loop loop, PlacementCaller placement, Consumer<PlacementMessage.Routes> onPage) {
    this.loop = loop;
    this.placement = placement;
    this.onPage = onPage;
    loop.execute(() -> loop.schedule(PAUSE, this::fetch));
  }

  private void fetch() {
    if (closed) {
      return;
    }
    placement
        .call(new Lookup(position), TIMEOUT)
        .whenComplete((reply, _) -> {
          int routes = 0;
          if (reply instanceof PlacementMessage.Routes page && !page.tablets().isEmpty()) {
            routes = page.tablets().size();
            position = page.tablets().getLast().bounds().last() + 1; // Wraps round at the end.
            onPage.accept(page);
          }
          loop.schedule(PAUSE.plus(PAUSE_PER_ROUTE.multipliedBy(routes)), this::fetch);
        });
  }

  @Override
  public void close() {
    closed = true;
    placement.close();
  }
}
