package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes every call on, for tests that interfere with some of them. */
public class ForwardingStore implements Store {
  private final Store real;
  private long withinNanos;

  protected ForwardingStore(Store real) {
    this.real = real;
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return real.read(key);
  }

  @Override
  public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
    return real.stamps(keys);
  }

  @Override
  public CompletableFuture<Stored> readByLease(Key key, long wantedNanos) {
    return real.readByLease(key, wantedNanos);
  }

  @Override
  public CompletableFuture<List<Stamp>> stampsByLease(List<Key> keys) {
    return real.stampsByLease(keys);
  }

  @Override
  public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
    return real.listStamped(prefix, after, limit);
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    return real.list(prefix, after, limit);
  }

  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    return withinNanos == 0 ? real.write(write) : real.writeSoon(write, withinNanos);
  }

  /** Goes through {@link #write(Write)}, so that a subclass need only override that. */
  @Override
  public CompletableFuture<WriteResult> writeSoon(Write write, long nanos) {
    withinNanos = nanos;
    try {
      return write(write);
    } finally {
      withinNanos = 0;
    }
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    return real.install(interval, token, holder);
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return real.isGuardedFor(holder, intervals);
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return real.highestToken();
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
    return real.highestTokenOfGroup(position);
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfTablet(long position) {
    return real.highestTokenOfTablet(position);
  }

  @Override
  public List<List<Interval>> byGroup(List<Interval> intervals) {
    return real.byGroup(intervals);
  }

  @Override
  public int groupOf(long position) {
    return real.groupOf(position);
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
