package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The data as of one instant, for a read whose later keys depend on earlier values. It is good for
 * one run of the function that {@link RangefenceClient#snapshot} gave it to.
 *
 * <p>A step that cannot keep to the instant, because a key that the function has seen has changed,
 * fails with a {@link ReadException}. The function is then run again, whatever it makes of that.
 * Steps that begin before the earlier ones have ended travel side by side with them.
 */
public interface Snapshot {
  /** The most distinct keys that one run may read. A page of a listing counts as one. */
  int MAX_KEYS = 131_072;

  /** Reads one key. */
  default Versioned get(Key key) {
    return getAll(List.of(key)).get(0);
  }

  /** Reads any number of keys, within {@link #MAX_KEYS}, and answers in their order. */
  List<Versioned> getAll(List<Key> keys);

  /** As {@link #get}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Versioned> getAsync(Key key) {
    return getAllAsync(List.of(key)).thenApply(answers -> answers.get(0));
  }

  /** As {@link #getAll}. The future fails only with a {@link ReadException}. */
  CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys);

  /** Lists all keys under a prefix, as {@link RangefenceClient#list(Prefix)} does. */
  default Listing list(Prefix prefix) {
    return list(ListCursor.of(prefix));
  }

  /** Lists all keys from a cursor on, as {@link RangefenceClient#list(ListCursor)} does. */
  default Listing list(ListCursor cursor) {
    return listAll(List.of(cursor)).get(0);
  }

  /** As {@link #list(Prefix)}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listAsync(Prefix prefix) {
    return listAsync(ListCursor.of(prefix));
  }

  /** As {@link #list(ListCursor)}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listAsync(ListCursor cursor) {
    return listAllAsync(List.of(cursor)).thenApply(listings -> listings.get(0));
  }

  /** Makes up to 1,024 whole listings side by side, and answers in their order. */
  default List<Listing> listAll(List<ListCursor> cursors) {
    return WholeListings.read(this, cursors);
  }

  /** As {@link #listAll}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<List<Listing>> listAllAsync(List<ListCursor> cursors) {
    return WholeListings.readAsync(this, cursors);
  }

  /** Lists one page, which may not be the last. All pages of one run are of its one instant. */
  default Listing listPage(ListCursor cursor) {
    return listPages(List.of(cursor)).get(0);
  }

  /** As {@link #listPage}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listPageAsync(ListCursor cursor) {
    return listPagesAsync(List.of(cursor)).thenApply(pages -> pages.get(0));
  }

  /** Lists up to 1,024 pages in one step, and answers in their order. */
  List<Listing> listPages(List<ListCursor> cursors);

  /** As {@link #listPages}. The future fails only with a {@link ReadException}. */
  CompletableFuture<List<Listing>> listPagesAsync(List<ListCursor> cursors);
}
