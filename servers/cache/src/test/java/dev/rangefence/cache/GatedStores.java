package dev.rangefence.cache;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Lets calls take effect at storage at once, but can keep their replies back, or lose them. */
final class GatedStores implements Store.Opener {
  /** Keeps back the replies to calls that are made while it is shut. */
  static final class Gate {
    private CompletableFuture<Void> open = CompletableFuture.completedFuture(null);

    /** Returns what lets these replies through. Later calls are not held once {@link #bypass}ed. */
    Runnable shut() {
      CompletableFuture<Void> gate = new CompletableFuture<>();
      open = gate;
      return () -> gate.complete(null);
    }

    void fail() {
      open = CompletableFuture.failedFuture(StoreUnavailable.unreachable("the gate fails"));
    }

    void bypass() {
      open = CompletableFuture.completedFuture(null);
    }

    <T> CompletableFuture<T> pass(CompletableFuture<T> reply) {
      return open.thenCompose(_ -> reply);
    }
  }

  final Gate reads = new Gate();
  final Gate scans = new Gate();
  final Gate lists = new Gate();
  final Gate writes = new Gate();

  /** The next writes get these results, and never reach storage. */
  final Queue<WriteResult> scriptedWrites = new ArrayDeque<>();

  int writeRepliesToLose;
  int valuesRead;

  /** If set, every page of a scan is empty, and ends here. */
  Key passedTombstone;

  private final Store.Opener storage;

  GatedStores(Store.Opener storage) {
    this.storage = storage;
  }

  @Override
  public Store open(Loop loop) {
    Store store = storage.open(loop);
    return new ForwardingStore(store) {
      @Override
      public CompletableFuture<Stored> read(Key key) {
        valuesRead++;
        return reads.pass(store.read(key));
      }

      @Override
      public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
        return reads.pass(store.stamps(keys));
      }

      @Override
      public CompletableFuture<Stored> readByLease(Key key, long wantedNanos) {
        return read(key);
      }

      @Override
      public CompletableFuture<List<Stamp>> stampsByLease(List<Key> keys) {
        return stamps(keys);
      }

      @Override
      public CompletableFuture<WriteResult> write(Write write) {
        if (!scriptedWrites.isEmpty()) {
          return CompletableFuture.supplyAsync(scriptedWrites::remove, loop);
        }
        boolean lose = writeRepliesToLose > 0;
        writeRepliesToLose -= lose ? 1 : 0;
        return writes
            .pass(store.write(write))
            .thenApply(result -> lose ? new WriteResult.Doubtful() : result);
      }

      @Override
      public CompletableFuture<KeyPage> list(Key prefix, Key after, int limit) {
        return lists.pass(store.list(prefix, after, limit));
      }

      @Override
      public CompletableFuture<Page> scan(Cursor cursor) {
        return scans.pass(
            passedTombstone == null
                ? store.scan(cursor)
                : CompletableFuture.completedFuture(
                    new Page(List.of(), cursor.past(passedTombstone))));
      }

      @Override
      public CompletableFuture<Page> scanKeys(Cursor cursor) {
        return scan(cursor);
      }
    };
  }
}
