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

  /** Lists the first 1,000 keys under a prefix. */
  default Listing list(Prefix prefix) {
    return list(ListCursor.of(prefix));
  }

  /** Lists any page. All pages that one run is shown are of its one instant. */
  Listing list(ListCursor cursor);

  /** As {@link #list(Prefix)}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<Listing> listAsync(Prefix prefix) {
    return listAsync(ListCursor.of(prefix));
  }

  /** As {@link #list(ListCursor)}. The future fails only with a {@link ReadException}. */
  CompletableFuture<Listing> listAsync(ListCursor cursor);

  /** Lists up to 1,024 pages in one step, and answers in their order. */
  default List<Listing> listAll(List<ListCursor> cursors) {
    return cursors.stream().map(this::list).toList();
  }

  /** As {@link #listAll}. The future fails only with a {@link ReadException}. */
  default CompletableFuture<List<Listing>> listAllAsync(List<ListCursor> cursors) {
    List<CompletableFuture<Listing>> pages = cursors.stream().map(this::listAsync).toList();
    return CompletableFuture.allOf(pages.toArray(new CompletableFuture<?>[0]))
        .thenApply(none -> pages.stream().map(CompletableFuture::join).toList());
  }
}
