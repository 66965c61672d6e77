package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@link Store} in their plainest form, with one tablet and no replicas, for tests of
 * its callers. A call takes effect in one task of its store's loop, and is answered in another.
 */
public final class MemoryStorage implements Store.Opener {
  private record Row(Version version, @Nullable Bytes value) {}

  private final NavigableMap<Key, Row> rows = new TreeMap<>();
  private final IntervalMap<Token> guards = new IntervalMap<>();
  private final List<Runnable> held = new ArrayList<>();
  private Token highest = Token.NONE;
  private Token floor = Token.NONE;
  private boolean holdingWrites;
  private boolean down;
  private int reads;

  @Override
  public Store open(Loop loop) {
    return new Connection(loop);
  }

  /** From now on each write is reported doubtful, and stalls until {@link #releaseWrites}. */
  public synchronized void holdWrites() {
    holdingWrites = true;
  }

  /** Lets the stalled writes arrive. */
  public synchronized void releaseWrites() {
    holdingWrites = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  /** While storage is down, no call has any effect. */
  public synchronized void setDown(boolean isDown) {
    down = isDown;
  }

  public synchronized void dropGuards() {
    guards.clear();
    floor = highest;
  }

  public synchronized Stored peek(Key key) {
    Row row = rows.get(key);
    return row == null || row.value() == null
        ? Stored.ABSENT
        : new Stored(row.version(), row.value());
  }

  public synchronized Token guard(long position) {
    return Objects.requireNonNullElse(guards.get(position), Token.NONE);
  }

  /** How many times a value has been asked for. */
  public synchronized int reads() {
    return reads;
  }

  private Stored read(Key key) {
    reads++;
    return peek(key);
  }

  private WriteResult send(Key key, Version version, @Nullable Bytes value) {
    if (down) {
      return new WriteResult.Refused(WriteResult.Reason.UNAVAILABLE);
    } else if (holdingWrites) {
      held.add(() -> write(key, version, value));
      return new WriteResult.Doubtful();
    }
    return write(key, version, value);
  }

  private WriteResult write(Key key, Version version, @Nullable Bytes value) {
    Version current = rows.getOrDefault(key, new Row(Version.ABSENT, null)).version();
    Token guard = guard(key.position());
    if (version.equals(current) && !version.isAbsent()) {
      return new WriteResult.Applied();
    } else if (guard.isAbove(version.token())) {
      return new WriteResult.Fenced(guard);
    } else if (isLost(version.token())) {
      return new WriteResult.GuardsLost(Interval.ALL, floor);
    } else if (guard.equals(Token.NONE) || !guard.equals(version.token())) {
      return new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);
    } else if (current.isAbove(version)) {
      return new WriteResult.Fenced(guard);
    }
    rows.put(key, new Row(version, value));
    return new WriteResult.Applied();
  }

  private InstallResult install(Interval interval, Token token) {
    if (down) {
      return new InstallResult.Retry();
    } else if (isLost(token)) {
      return new InstallResult.GuardsLost(Interval.ALL, floor);
    }
    highest = highest.max(token);
    guards.gaps(interval).forEach(gap -> guards.put(gap, token));
    guards.update(interval, token::max);
    IntervalMap.Span<Token> first = guards.spans(interval).getFirst();
    return first.value().equals(token)
        ? new InstallResult.Covered(first.interval())
        : new InstallResult.Outranked(first.interval(), first.value());
  }

  private boolean isLost(Token token) {
    return floor.isAbove(Token.NONE) && !token.isAbove(floor);
  }

  private Page scan(Cursor cursor) {
    List<Page.Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (Key key : (cursor.after() == null ? rows : rows.tailMap(cursor.after(), false)).keySet()) {
      Row row = rows.get(key);
      if (cursor.interval().contains(key.position()) && row.value() != null) {
        entries.add(new Page.Entry(key, row.version(), row.value()));
        bytes += key.length() + row.value().length();
        if (bytes >= Page.TARGET_BYTES || entries.size() == Page.MAX_ENTRIES) {
          return new Page(entries, cursor.past(key));
        }
      }
    }
    return new Page(entries, null);
  }

  private final class Connection implements Store {
    private final Loop loop;

    Connection(Loop loop) {
      this.loop = loop;
    }

    @Override
    public CompletableFuture<Stored> read(Key key) {
      return query(() -> MemoryStorage.this.read(key));
    }

    @Override
    public CompletableFuture<List<Version>> versions(List<Key> keys) {
      return query(() -> keys.stream().map(key -> peek(key).version()).toList());
    }

    @Override
    public CompletableFuture<WriteResult> write(Key key, Version version, @Nullable Bytes value) {
      return call(() -> send(key, version, value));
    }

    @Override
    public CompletableFuture<InstallResult> install(Interval interval, Token token) {
      return call(() -> MemoryStorage.this.install(interval, token));
    }

    @Override
    public CompletableFuture<Page> scan(Cursor cursor) {
      return query(() -> MemoryStorage.this.scan(cursor));
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<T> query(Supplier<T> query) {
      return call(() -> {
        if (down) {
          throw StoreUnavailable.unreachable("it is down");
        }
        return query.get();
      });
    }

    private <T> CompletableFuture<T> call(Supplier<T> effect) {
      CompletableFuture<T> result = new CompletableFuture<>();
      // Takes time, so that a caller who retries at once cannot stop a simulated clock.
      loop.schedule(
          Duration.ofNanos(100_000),
          () -> {
            synchronized (MemoryStorage.this) {
              try {
                T value = effect.get();
                loop.execute(() -> result.complete(value));
              } catch (StoreUnavailable e) {
                loop.execute(() -> result.completeExceptionally(e));
              }
            }
          });
      return result;
    }
  }
}
