package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.client.Page.Item;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a view, with its value, in order and in batches.
 *
 * <p>One thread lists the keys, and cuts them into <em>slices</em> whose values others fetch side
 * by side. A slice is cut to about one reply, going by the latest values. One that turns out larger
 * waits for its turn, so the memory is bounded whatever the values are.
 *
 * @param <T> what the fetching threads make of a batch
 */
final class ViewScan<T> implements AutoCloseable {
  private static final int BATCHES_PER_SLICE = 2;

  private final Function<Cursor, Page> keys;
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
    this.keys = keys;
    this.values = values;
    this.maker = maker;
    pool = Executors.newFixedThreadPool(threads + 1, Thread.ofPlatform().daemon().factory());
    slices = new Conveyor<>(threads);
    pool.execute(() -> slices.feed(this::list));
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

  private void list(Conveyor<Conveyor<T>> into) throws InterruptedException {
    for (Cursor cursor = Cursor.over(Interval.ALL); cursor != null; ) {
      Page page = keys.apply(cursor);
      List<Key> left = page.entries().stream().map(Page.Entry::key).toList();
      while (!left.isEmpty()) {
        List<Key> some = left.subList(0, Math.min(keysPerSlice, left.size()));
        Conveyor<T> slice = new Conveyor<>(BATCHES_PER_SLICE);
        into.put(slice);
        pool.execute(() -> slice.feed(_ -> fetch(some, slice)));
        left = left.subList(some.size(), left.size());
      }
      cursor = page.next();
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

  /** Takes a few items at a time from one thread to another, and then their end or a failure. */
  private static final class Conveyor<E> {
    private final BlockingQueue<Handed<E>> ready;

    private record Handed<E>(@Nullable E item, @Nullable Throwable failure) {}

    interface Feeder<E> {
      void fill(Conveyor<E> conveyor) throws InterruptedException;
    }

    Conveyor(int capacity) {
      ready = new ArrayBlockingQueue<>(capacity);
    }

    void put(E item) throws InterruptedException {
      ready.put(new Handed<>(item, null));
    }

    void feed(Feeder<E> feeder) {
      try {
        ready.put(new Handed<>(null, failureOf(feeder)));
      } catch (InterruptedException closed) {
        Thread.currentThread().interrupt();
      }
    }

    private @Nullable Throwable failureOf(Feeder<E> feeder) throws InterruptedException {
      try {
        feeder.fill(this);
        return null;
      } catch (RuntimeException | Error e) {
        return e;
      }
    }

    /** Null at the end. */
    @Nullable E take() {
      try {
        Handed<E> handed = ready.take();
        if (handed.failure() != null) {
          throw Causes.unchecked(handed.failure());
        }
        return handed.item();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("the export was interrupted", e);
      }
    }
  }
}
