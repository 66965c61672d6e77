package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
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
  private final IntervalMap<Guard> guards = new IntervalMap<>();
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

  /** Forgets a key, as a storage group that is given up does. */
  public synchronized void lose(Key key) {
    rows.remove(key);
  }

  public synchronized Stored peek(Key key) {
    Row row = rows.get(key);
    return row == null || row.value() == null
        ? Stored.ABSENT
        : new Stored(row.version(), row.value());
  }

  public synchronized Token guard(long position) {
    Guard guard = guards.get(position);
    return guard == null ? Token.NONE : guard.token();
  }

  /** How many times a value has been asked for. */
  public synchronized int reads() {
    return reads;
  }

  private Stored read(Key key) {
    reads++;
    return peek(key);
  }

  private Stamp stamp(Key key) {
    Row row = rows.getOrDefault(key, new Row(Version.ABSENT, null));
    return row.value() == null
        ? Stamp.ofAbsence(row.version(), guard(key.position()).max(floor))
        : Stamp.ofValue(row.version());
  }

  private Stamp absences(long position) {
    Version highestTombstone =
        rows.entrySet().stream()
            .filter(row -> row.getKey().position() == position && row.getValue().value() == null)
            .map(row -> row.getValue().version())
            .max(Version::compareTo)
            .orElse(Version.ABSENT);
    return Stamp.ofAbsence(highestTombstone, guard(position).max(floor));
  }

  private WriteResult send(Write write) {
    if (down) {
      return new WriteResult.Refused(WriteResult.Reason.UNAVAILABLE);
    } else if (holdingWrites) {
      held.add(() -> write(write));
      return new WriteResult.Doubtful();
    }
    return write(write);
  }

  private WriteResult write(Write write) {
    Version version = write.version();
    List<Change> changes = write.changes();
    Token guard = guard(write.position());
    if (changes.stream().allMatch(c -> new Row(version, c.value()).equals(rows.get(c.key())))) {
      return new WriteResult.Applied();
    } else if (guard.isAbove(version.token())) {
      return new WriteResult.Fenced(guard);
    } else if (isLost(version.token())) {
      return new WriteResult.GuardsLost(Interval.ALL, floor);
    } else if (guard.equals(Token.NONE) || !guard.equals(version.token())) {
      return new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);
    } else if (changes.stream()
        .map(change -> rows.get(change.key()))
        .anyMatch(row -> row != null && !version.isAbove(row.version()))) {
      return new WriteResult.Fenced(guard);
    }
    changes.forEach(change -> rows.put(change.key(), new Row(version, change.value())));
    return new WriteResult.Applied();
  }

  private InstallResult install(Interval interval, Guard guard) {
    if (down) {
      return new InstallResult.Retry();
    } else if (isLost(guard.token())) {
      return new InstallResult.GuardsLost(Interval.ALL, floor);
    }
    Token replaced = Guard.sameThroughout(guards, interval);
    highest = highest.max(guard.token());
    guards.gaps(interval).forEach(gap -> guards.put(gap, guard));
    guards.update(interval, old -> old.raisedTo(guard));
    IntervalMap.Span<Guard> first = guards.spans(interval).getFirst();
    return first.value().equals(guard)
        ? new InstallResult.Covered(first.interval(), replaced)
        : new InstallResult.Outranked(first.interval(), first.value().token());
  }

  private KeyPage list(Key prefix, @Nullable Key after, int limit) {
    byte[] start = Raw.array(prefix);
    return KeyPage.of(
        rows.tailMap(prefix, true).keySet().stream()
            .takeWhile(key ->
                key.position() == prefix.position()
                    && key.length() >= start.length
                    && Arrays.equals(start, 0, start.length, Raw.array(key), 0, start.length))
            .filter(key ->
                after == null || Arrays.compareUnsigned(Raw.array(key), Raw.array(after)) > 0)
            .map(key -> new KeyPage.Entry(key, peek(key).version()))
            .filter(entry -> !entry.version().isAbsent())
            .limit(limit + 1L)
            .toList(),
        limit);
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
    public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
      return query(() -> keys.stream().map(MemoryStorage.this::stamp).toList());
    }

    @Override
    public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
      return query(() ->
          new StampedPage(
              MemoryStorage.this.list(prefix, after, limit), absences(prefix.position())));
    }

    @Override
    public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
      KeyPage.checkLimit(limit);
      return query(() -> MemoryStorage.this.list(prefix, after, limit));
    }

    @Override
    public CompletableFuture<WriteResult> write(Write write) {
      return call(() -> send(write));
    }

    @Override
    public CompletableFuture<InstallResult> install(
        Interval interval, Token token, HolderId holder) {
      return call(() -> MemoryStorage.this.install(interval, new Guard(token, holder)));
    }

    @Override
    public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
      return query(() ->
          intervals.stream()
              .allMatch(interval ->
                  guards.gaps(interval).isEmpty()
                      && guards.spans(interval).stream()
                          .allMatch(span -> span.value().holder().equals(holder))));
    }

    @Override
    public CompletableFuture<Token> highestToken() {
      return query(() -> highest);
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
