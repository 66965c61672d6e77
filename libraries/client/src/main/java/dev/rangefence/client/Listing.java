package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys under a prefix, as of one instant, in the order of their unsigned bytes. It is
 * immutable. One from {@code list} has all of them. One from {@code listPage} has only a page, and
 * names the {@link #next}.
 */
public final class Listing {
  /** The most keys that {@code list} gives for one prefix. Read more of them in pages. */
  public static final int MAX_KEYS = 131_072;

  /** A key that has a value, and the version of that value. */
  public record Item(Key key, Version version) {}

  /** The pages before {@link #page}, if this is a whole listing of several. */
  private final List<Listing> earlier;

  private final ListCursor cursor;
  private final Bytes page;
  private final @Nullable List<Versioned> values;

  /** Unpacked when first asked for. The list is immutable, so threads may race to do that. */
  private @Nullable List<Item> items;

  private @Nullable Listing twin;

  /**
   * Makes a page, as a stand-in for the client may have to.
   *
   * @param more whether keys follow the last item
   */
  public Listing(ListCursor cursor, List<Item> items, boolean more) {
    this(cursor, pack(cursor.prefix(), items, more), null);
  }

  Listing(ListCursor cursor, Bytes page, @Nullable List<Versioned> values) {
    this(List.of(), cursor, page, values);
  }

  private Listing(
      List<Listing> earlier, ListCursor cursor, Bytes page, @Nullable List<Versioned> values) {
    this.earlier = earlier;
    this.cursor = cursor;
    this.page = page;
    this.values = values;
  }

  /** Takes successive pages of one instant. They stay packed. */
  static Listing joining(List<Listing> pages) {
    Listing last = pages.get(pages.size() - 1);
    if (pages.size() == 1) {
      return last;
    }
    List<Versioned> values =
        last.values == null ? null : pages.stream().flatMap(it -> it.values().stream()).toList();
    return new Listing(
        List.copyOf(pages.subList(0, pages.size() - 1)), last.cursor, last.page, values);
  }

  private <T> List<T> afterEarlier(Function<Listing, List<T>> ofPage, List<T> ofLast) {
    return earlier.isEmpty()
        ? ofLast
        : Stream.concat(earlier.stream().map(ofPage).flatMap(List::stream), ofLast.stream())
            .toList();
  }

  private static Bytes pack(Prefix prefix, List<Item> items, boolean more) {
    if (more && items.isEmpty()) {
      throw new IllegalArgumentException("only the last page may be empty");
    } else if (!items.stream().map(Item::key).allMatch(prefix::matches)) {
      throw new IllegalArgumentException("a key is not under the prefix " + prefix);
    }
    return PageValue.of(
        prefix, items.stream().map(it -> new Reply.ListedKey(it.key, it.version)).toList(), more);
  }

  /** This page with a value for each of its keys, as a stand-in for the client may have to give. */
  public Listing withValues(List<Versioned> ofItsKeys) {
    if (ofItsKeys.size() != size()) {
      throw new IllegalArgumentException(ofItsKeys.size() + " values for " + this);
    }
    Listing filled = new Listing(earlier, cursor, page, List.copyOf(ofItsKeys));
    filled.items = items;
    filled.twin = twin;
    return filled;
  }

  /** Takes a listing of the same page, so that the keys are unpacked once for both. */
  void shareKeysOf(Listing same) {
    twin = same;
  }

  /** The keys, with their versions. */
  public List<Item> items() {
    List<Item> unpacked = twin == null ? items : twin.items();
    if (unpacked == null) {
      List<Reply.ListedKey> rows = PageValue.rows(prefix(), page);
      unpacked =
          afterEarlier(
              Listing::items,
              rows.stream().map(row -> new Item(row.key(), row.version())).toList());
      items = unpacked;
    }
    return unpacked;
  }

  /** The keys. */
  public List<Key> keys() {
    return items().stream().map(Item::key).toList();
  }

  /** How many keys it has. */
  public int size() {
    int size = PageValue.size(page);
    return earlier.isEmpty() ? size : size + earlier.stream().mapToInt(Listing::size).sum();
  }

  /** The sum of its keys' lengths. They take that memory only once {@link #keys} is called. */
  public long keyBytes() {
    return earlier.stream().mapToLong(Listing::keyBytes).sum() + PageValue.keyBytes(prefix(), page);
  }

  /**
   * What follows the prefix in each key, decoded as UTF-8. It costs less than {@link #keys}.
   *
   * @throws IllegalStateException if that part of a key is not UTF-8
   */
  public List<String> names() {
    return afterEarlier(Listing::names, PageValue.names(page));
  }

  /**
   * The values of its keys, in their order and as of the same instant.
   *
   * @throws IllegalStateException unless it was listed {@link ListCursor#withValues}
   */
  public List<Versioned> values() {
    if (values == null) {
      throw new IllegalStateException("list with ListCursor.withValues() to get the values");
    }
    return values;
  }

  /** The page after this one, or nothing if no key follows. */
  public Optional<ListCursor> next() {
    if (!hasMore()) {
      return Optional.empty();
    }
    Key last = PageValue.lastKey(prefix(), page);
    PageRequest following = new PageRequest(prefix(), last, cursor.limit());
    return Optional.of(new ListCursor(following, fingerprintSoFar(), cursor.bringsValues()));
  }

  boolean hasMore() {
    return PageValue.hasMore(page);
  }

  /** How many values this page is to come with. */
  int valuesToRead() {
    return cursor.bringsValues() ? size() : 0;
  }

  /** The keys whose values these pages are to come with, page after page. */
  static List<Key> keysToRead(List<Listing> pages) {
    return pages.stream()
        .filter(each -> each.cursor.bringsValues())
        .flatMap(each -> each.keys().stream())
        .toList();
  }

  /** Takes the values of {@link #keysToRead}. */
  static List<Listing> fill(List<Listing> pages, List<Versioned> values) {
    List<Listing> filled = new ArrayList<>(pages.size());
    int from = 0;
    for (Listing each : pages) {
      if (each.cursor.bringsValues()) {
        filled.add(each.withValues(values.subList(from, from + each.size())));
        from += each.size();
      } else {
        filled.add(each);
      }
    }
    return filled;
  }

  /**
   * A short text that stands for the keys and versions of all pages, for {@link
   * Batch#checkUnchanged(Prefix, String)} in another process.
   *
   * @throws IllegalArgumentException unless this is a whole listing, or its last page
   */
  public String digest() {
    return fingerprintOfAllPages().toText();
  }

  Prefix prefix() {
    return cursor.prefix();
  }

  Fingerprint fingerprintOfAllPages() {
    Fingerprint all = fingerprintSoFar();
    if (hasMore() || all == null) {
      throw new IllegalArgumentException(
          "only a whole listing can be checked: list " + prefix() + " from its start to its end");
    }
    return all;
  }

  private @Nullable Fingerprint fingerprintSoFar() {
    Fingerprint all = cursor.earlier();
    if (all != null) {
      // Not items(), which would keep the keys unpacked.
      for (Reply.ListedKey row : PageValue.rows(prefix(), page)) {
        all = all.plus(row.key(), row.version());
      }
    }
    return all;
  }

  @Override
  public String toString() {
    String end = hasMore() ? ", and more]" : "]";
    return "Listing[" + size() + " keys under " + prefix() + end;
  }
}
