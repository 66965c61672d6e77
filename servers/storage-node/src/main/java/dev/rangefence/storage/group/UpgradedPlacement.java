package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends placement what release 0.4.0 does not know. A controller of that release logs a warning and
 * closes the link. So one that has given no answer must first show that it is newer. One loop only.
 */
public final class UpgradedPlacement implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final PlacementCaller placement;
  private final Set<Address> doubted = new HashSet<>();

  /** Nobody else may use {@code placement}, since its links may be closed. */
  public UpgradedPlacement(PlacementCaller placement) {
    this.placement = placement;
  }

  /** Makes one attempt. */
  public CompletableFuture<PlacementMessage> call(PlacementMessage request) {
    Address asked = placement.next();
    if (doubted.contains(asked)) {
      return placement
          .call(new PlacementMessage.SavePoint(Fate.PROBE.asPoint()), TIMEOUT)
          .thenCompose(reply -> {
            if (!(reply instanceof PlacementMessage.Witnessed)) {
              return completedFuture(reply);
            }
            doubted.remove(asked);
            return call(request);
          });
    }
    return placement
        .call(request, TIMEOUT)
        .whenComplete((_, failure) -> {
          if (failure != null && CallFailure.mayHaveArrived(failure)) {
            doubted.add(asked);
          }
        });
  }

  @Override
  public void close() {
    placement.close();
  }
}
