package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.client.Page.Item;
import dev.rangefence.core.Key;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a view, with its value, in order and in batches.
 *
 * <p>One thread cuts the listed keys into <em>slices</em>, whose values others fetch side by side.
 * A slice is cut to about one reply, going by the latest values. One that turns out larger waits
 * for its turn, so the memory is bounded whatever the values are.
 *
 * @param <T> what the fetching threads make of a batch
 */
final class ViewScan<T> implements AutoCloseable {
  private static final int BATCHES_PER_SLICE = 2;

  private final KeyListing keys;
  private final Function<List<Key>, List<Stored>> values;
  private final Function<List<Item>, T> maker;
  private final ExecutorService pool;
  private final Conveyor<Conveyor<T>> slices;
  private @Nullable Conveyor<T> current;
  private volatile int keysPerSlice = 1;

  /** The first two are a {@link dev.rangefence.store.backup.ClusterView}'s, and may wait. */
  ViewScan(
      Function<Cursor, Page> keys,
      Function<List<Key>, List<Stored>> values,
      Function<List<Item>, T> maker,
      int threads) {
    this.values = values;
    this.maker = maker;
    pool = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    this.keys = new KeyListing(keys, pool);
    slices = new Conveyor<>(threads);
    pool.execute(() -> slices.feed(this::cut));
  }

  /** What was made of the next batch, which is never empty. Null after the last. */
  @Nullable T next() {
    T batch = current == null ? null : current.take();
    if (batch == null) {
      current = slices.take();
      return current == null ? null : current.take();
    }
    return batch;
  }

  private void cut(Conveyor<Conveyor<T>> into) throws InterruptedException {
    for (List<Key> page = keys.next(); page != null; page = keys.next()) {
      List<Key> left = page;
      while (!left.isEmpty()) {
        List<Key> some = left.subList(0, Math.min(keysPerSlice, left.size()));
        Conveyor<T> slice = new Conveyor<>(BATCHES_PER_SLICE);
        into.put(slice);
        pool.execute(() -> slice.feed(_ -> fetch(some, slice)));
        left = left.subList(some.size(), left.size());
      }
    }
  }

  private void fetch(List<Key> some, Conveyor<T> into) throws InterruptedException {
    for (int done = 0; done < some.size(); ) {
      List<Item> items = new ArrayList<>();
      long bytes = 1;
      for (Stored stored : values.apply(List.copyOf(some.subList(done, some.size())))) {
        items.add(new Item(some.get(done), requireNonNull(stored.value()), stored.version()));
        bytes += items.getLast().value().length();
        done++;
      }
      keysPerSlice =
          Math.clamp((long) Page.TARGET_BYTES * items.size() / bytes, 1, Page.MAX_ENTRIES);
      into.put(maker.apply(items));
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }
}
