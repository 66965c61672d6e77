package dev.rangefence.controller;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One node's way to storage, which can be cut. Storage has 7 tablets, so installs straddle them.
 */
final class Wire implements Store {
  private static final List<Interval> TABLETS = Interval.ALL.divide(7);

  private final Store store;
  private final Loop loop;
  boolean cut;

  Wire(Store store, Loop loop) {
    this.store = store;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token) {
    if (cut) {
      CompletableFuture<InstallResult> timeout = new CompletableFuture<>();
      loop.schedule(Duration.ofSeconds(1), () -> timeout.complete(new InstallResult.Retry()));
      return timeout;
    }
    Interval tablet = TABLETS.stream().filter(t -> t.contains(interval.first())).findAny().get();
    return store.install(tablet.intersection(interval), token);
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return store.read(key);
  }

  @Override
  public CompletableFuture<List<Version>> versions(List<Key> keys) {
    return store.versions(keys);
  }

  @Override
  public CompletableFuture<WriteResult> write(Key key, Version version, Bytes value) {
    return store.write(key, version, value);
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return store.scan(cursor);
  }

  @Override
  public void close() {
    store.close();
  }
}
