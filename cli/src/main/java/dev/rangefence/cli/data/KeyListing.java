package dev.rangefence.cli.data;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a view, in order. A page names where the next one starts, so several <em>spans</em>
 * of positions are listed side by side, each sized to a few pages by the latest one. A span that
 * turns out larger, as one with a large tag does, waits for its turn.
 */
final class KeyListing {
  private static final int SPANS_AHEAD = 3;
  private static final int PAGES_PER_SPAN = 4;
  private static final long FIRST_WIDTH = 1L << 56;
  private static final long MOST_WIDTH = 1L << 61;

  private final Function<Cursor, Page> pages;
  private final Executor threads;
  private final Conveyor<Conveyor<List<Key>>> spans = new Conveyor<>(SPANS_AHEAD);
  private @Nullable Conveyor<List<Key>> current;
  private volatile long width = FIRST_WIDTH;

  /** It ends early if {@code threads}, which must not queue tasks, are interrupted. */
  KeyListing(Function<Cursor, Page> pages, Executor threads) {
    this.pages = pages;
    this.threads = threads;
    threads.execute(() -> spans.feed(_ -> divide()));
  }

  /** The next few keys, which lie in one page. Null after the last. */
  @Nullable List<Key> next() {
    List<Key> keys = current == null ? null : current.take();
    while (keys == null) {
      current = spans.take();
      if (current == null) {
        return null;
      }
      keys = current.take();
    }
    return keys;
  }

  private void divide() throws InterruptedException {
    for (Cursor rest = Cursor.over(Interval.ALL); rest != null; ) {
      long first = rest.interval().first();
      long wanted = width;
      Interval positions = new Interval(first, Math.min(first, Long.MAX_VALUE - wanted) + wanted);
      Conveyor<List<Key>> span = new Conveyor<>(2 * PAGES_PER_SPAN);
      spans.put(span);
      threads.execute(() -> span.feed(_ -> list(positions, span)));
      rest = rest.beyond(positions.last());
    }
  }

  private void list(Interval positions, Conveyor<List<Key>> into) throws InterruptedException {
    long count = 1;
    for (Cursor cursor = Cursor.over(positions); cursor != null; ) {
      Page page = pages.apply(cursor);
      into.put(page.entries().stream().map(Page.Entry::key).toList());
      count += page.entries().size();
      cursor = page.next();
    }
    // One large tag says little of the positions after it.
    double growth = Math.clamp((double) PAGES_PER_SPAN * Page.MAX_ENTRIES / count, 0.25, 4);
    width = Math.clamp((long) (growth * (positions.last() - positions.first())), 1, MOST_WIDTH);
  }
}
