package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One page of the keys under a prefix, as of one instant, in the order of their unsigned bytes. It
 * is immutable.
 *
 * <pre>{@code
 * Listing page = client.list(Prefix.of("{shop}/table/"));
 * show(page.keys());
 * while (page.next().isPresent()) {
 *   page = client.list(page.next().get());
 *   show(page.keys());
 * }
 * }</pre>
 */
public final class Listing {
  /** A key that has a value, and the version of that value. */
  public record Item(Key key, Version version) {}

  private final ListCursor cursor;
  private final List<Item> items;
  private final boolean more;

  /**
   * Makes a page, as a stand-in for the client may have to.
   *
   * @param more whether keys follow the last item
   */
  public Listing(ListCursor cursor, List<Item> items, boolean more) {
    if (more && items.isEmpty()) {
      throw new IllegalArgumentException("only the last page may be empty");
    }
    this.cursor = cursor;
    this.items = List.copyOf(items);
    this.more = more;
  }

  /** The keys of this page, with their versions. */
  public List<Item> items() {
    return items;
  }

  /** The keys of this page. One {@code getAll} can read all their values. */
  public List<Key> keys() {
    return items.stream().map(Item::key).toList();
  }

  /** The page after this one, or nothing if this is the last. */
  public Optional<ListCursor> next() {
    if (!more) {
      return Optional.empty();
    }
    Key last = items.get(items.size() - 1).key();
    return Optional.of(
        new ListCursor(new PageRequest(prefix(), last, cursor.limit()), fingerprintSoFar()));
  }

  /**
   * A short text that stands for the keys and versions of all pages, for {@link
   * Batch#checkUnchanged(Prefix, String)} in another process.
   *
   * @throws IllegalArgumentException unless this is the last page of a listing from the start
   */
  public String digest() {
    return fingerprintOfAllPages().toText();
  }

  Prefix prefix() {
    return cursor.prefix();
  }

  Fingerprint fingerprintOfAllPages() {
    Fingerprint all = fingerprintSoFar();
    if (more || all == null) {
      throw new IllegalArgumentException(
          "only a whole listing can be checked: begin at the start of "
              + prefix()
              + ", follow next(), and pass the last page");
    }
    return all;
  }

  private @Nullable Fingerprint fingerprintSoFar() {
    Fingerprint all = cursor.earlier();
    for (int i = 0; all != null && i < items.size(); i++) {
      all = all.plus(items.get(i).key(), items.get(i).version());
    }
    return all;
  }

  @Override
  public String toString() {
    return "Listing[" + items.size() + " keys under " + prefix() + (more ? ", and more]" : "]");
  }
}
