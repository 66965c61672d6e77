package dev.rangefence.simulation;

import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Loses what some storage groups tell a controller about their tokens, and nothing else. */
final class SilencedStore extends ForwardingStore {
  private final Predicate<HighestToken> lost;

  SilencedStore(Store real, Predicate<HighestToken> lost) {
    super(real);
    this.lost = lost;
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
    return super.highestTokenOfGroup(position)
        .thenApply(answer -> {
          if (lost.test(answer)) {
            throw StoreUnavailable.unreachable("its answer was lost");
          }
          return answer;
        });
  }
}
