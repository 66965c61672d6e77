package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out whose tables a database has, and ties this process's store to that cluster. */
record DatabaseSurvey(ExternalStorage database, Store store, Loop loop) implements StorageSurvey {
  @Override
  public CompletableFuture<Finding> survey(@Nullable ClusterId ours) {
    return database
        .clusterId()
        .thenComposeAsync(
            theirs -> {
              database.belongTo(ours == null ? theirs : ours);
              return ours == null
                  ? store
                      .highestToken()
                      .thenApply(highest -> new Finding(theirs, highest.isAbove(Token.NONE)))
                  : completedFuture(new Finding(theirs, true));
            },
            loop);
  }

  @Override
  public CompletableFuture<Boolean> isACopy() {
    return database.isACopy();
  }

  @Override
  public CompletableFuture<ClusterId> idToRecover(ClusterId found, Supplier<ClusterId> fresh) {
    return database.relabelIfACopy(fresh.get());
  }
}
