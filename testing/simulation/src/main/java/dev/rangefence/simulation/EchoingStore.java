package dev.rangefence.simulation;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Offers each write and install for repeating later, as if a second copy had stalled on its way.
 */
final class EchoingStore extends ForwardingStore {
  private final Consumer<Consumer<Store>> echo;

  EchoingStore(Store real, Consumer<Consumer<Store>> echo) {
    super(real);
    this.echo = echo;
  }

  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    CompletableFuture<WriteResult> outcome = super.write(write);
    outcome.thenAccept(result -> {
      // A refusal promises that no copy of this attempt exists.
      if (!(result instanceof WriteResult.Refused)) {
        echo.accept(store -> store.write(write));
      }
    });
    return outcome;
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    echo.accept(store -> store.install(interval, token, holder));
    return super.install(interval, token, holder);
  }
}
