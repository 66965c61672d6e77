package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.Loading;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How far a loader has got, by its marks in storage (I9). */
public enum StoredLoad {
  NONE,
  BEGUN,
  OPENED;

  /** One mark shows that the cluster has opened. Any other answer needs them all. */
  public static CompletableFuture<StoredLoad> read(Store store) {
    CompletableFuture<StoredLoad> found = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> written =
        Loading.MARKS.stream()
            .map(store::read)
            .map(mark -> mark.thenApply(it -> note(it, found)))
            .toList();
    CompletableFuture.allOf(written.toArray(CompletableFuture[]::new))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            found.complete(written.stream().anyMatch(CompletableFuture::join) ? BEGUN : NONE);
          } else {
            found.completeExceptionally(failure);
          }
        });
    return found;
  }

  private static boolean note(Stored mark, CompletableFuture<StoredLoad> found) {
    if (Loading.opens(mark.value())) {
      found.complete(OPENED);
    }
    return mark.value() != null;
  }
}
