package dev.rangefence.cache.warmup;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A rehearsal's storage: a map in memory, with no fencing, since nobody relies on its answers. */
final class ScratchStore implements Store {
  private static final Duration HALF_A_COMMIT = Duration.ofNanos(100_000);

  private final Loop loop;
  private final Map<Key, Stored> records;
  private final Map<Interval, Token> guards;

  private ScratchStore(Loop loop, Map<Key, Stored> records, Map<Interval, Token> guards) {
    this.loop = loop;
    this.records = records;
    this.guards = guards;
  }

  /** Opens stores that share their contents. */
  static Opener opener() {
    Map<Key, Stored> records = new ConcurrentHashMap<>();
    Map<Interval, Token> guards = new ConcurrentHashMap<>();
    return loop -> new ScratchStore(loop, records, guards);
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return later(records.getOrDefault(key, Stored.ABSENT));
  }

  @Override
  public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
    return later(
        keys.stream()
            .map(key -> records.getOrDefault(key, Stored.ABSENT))
            .map(stored -> new Stamp(stored.value() != null, stored.version()))
            .toList());
  }

  /** It takes a while, so that readers find both what it replaces and what it stores. */
  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    Executor soon = task -> loop.schedule(HALF_A_COMMIT, task);
    return CompletableFuture.runAsync(() -> apply(write), soon)
        .thenApplyAsync(_ -> new WriteResult.Applied(), soon);
  }

  private void apply(Write write) {
    for (Change change : write.changes()) {
      Version version = write.version();
      records.compute(
          change.key(),
          (_, _) -> change.value() == null ? null : new Stored(version, change.value()));
    }
  }

  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    Token replaced = Objects.requireNonNullElse(guards.put(interval, token), Token.NONE);
    return later(new InstallResult.Covered(interval, replaced));
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    List<Page.Entry> found =
        records.entrySet().stream()
            .filter(each -> cursor.interval().contains(each.getKey().position()))
            .map(each ->
                new Page.Entry(
                    each.getKey(),
                    each.getValue().version(),
                    Objects.requireNonNull(each.getValue().value())))
            .toList();
    return later(new Page(found, null));
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    return notRehearsed();
  }

  @Override
  public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
    return notRehearsed();
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return notRehearsed();
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return notRehearsed();
  }

  @Override
  public void close() {
    records.clear();
  }

  private <T> CompletableFuture<T> later(T answer) {
    return CompletableFuture.supplyAsync(() -> answer, loop);
  }

  private <T> CompletableFuture<T> notRehearsed() {
    return later(true)
        .thenCompose(
            _ -> CompletableFuture.failedFuture(StoreUnavailable.unreachable("not rehearsed")));
  }
}
