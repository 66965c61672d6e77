package dev.rangefence.simulation;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers each write and install for repeating later, as if a second copy had stalled on its way.
 */
record EchoingStore(Store real, Consumer<Consumer<Store>> echo) implements Store {
  @Override
  public CompletableFuture<WriteResult> write(Key key, Version version, @Nullable Bytes value) {
    CompletableFuture<WriteResult> outcome = real.write(key, version, value);
    outcome.thenAccept(result -> {
      // A refusal promises that no copy of this attempt exists.
      if (!(result instanceof WriteResult.Refused)) {
        echo.accept(store -> store.write(key, version, value));
      }
    });
    return outcome;
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token) {
    echo.accept(store -> store.install(interval, token));
    return real.install(interval, token);
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return real.read(key);
  }

  @Override
  public CompletableFuture<List<Version>> versions(List<Key> keys) {
    return real.versions(keys);
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return real.scan(cursor);
  }

  @Override
  public CompletableFuture<Page> scanKeys(Cursor cursor) {
    return real.scanKeys(cursor);
  }

  @Override
  public void close() {
    real.close();
  }
}
