package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.time.Loop;
import dev.rangefence.storage.group.EndKeeper;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells placement what a node's folder knows besides its replicas: the ends of former groups, or
 * that it is new.
 */
final class FolderReporter {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final PlacementCaller placement;
  private final Loop loop;
  private final Groups groups;
  private final EndKeeper ends;
  private volatile boolean isNew;
  private volatile boolean closed;

  FolderReporter(PlacementCaller placement, Loop loop, Groups groups, EndKeeper ends) {
    this.placement = placement;
    this.loop = loop;
    this.groups = groups;
    this.ends = ends;
  }

  void noteNew() {
    isNew = true;
  }

  void report() {
    if (!closed) {
      tell().whenComplete((_, _) -> loop.schedule(PAUSE, this::report));
    }
  }

  void close() {
    closed = true;
    placement.close();
  }

  private CompletableFuture<Void> tell() {
    if (!groups.all().isEmpty()) {
      isNew = false;
      groups.all().forEach(Group::noteEnd);
      return ends.compare();
    }
    ends.forget();
    return isNew
        ? placement
            .call(new PlacementMessage.NewFolder(), TIMEOUT)
            .thenAccept(reply -> isNew = !(reply instanceof PlacementMessage.Done))
        : completedFuture(null);
  }
}
