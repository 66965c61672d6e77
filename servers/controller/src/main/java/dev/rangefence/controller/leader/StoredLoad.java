package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.Loading;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How far a loader has got, by its banners in storage (I9). */
public enum StoredLoad {
  NONE,
  BEGUN,
  OPENED;

  /** One banner shows that the cluster has opened. Any other answer needs them all. */
  public static CompletableFuture<StoredLoad> read(Store store) {
    CompletableFuture<StoredLoad> found = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> written =
        Loading.BANNERS.stream()
            .map(store::read)
            .map(banner -> banner.thenApply(it -> note(it, found)))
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

  private static boolean note(Stored banner, CompletableFuture<StoredLoad> found) {
    if (Loading.opens(banner.value())) {
      found.complete(OPENED);
    }
    return banner.value() != null;
  }
}
