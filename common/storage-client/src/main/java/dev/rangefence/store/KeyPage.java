package dev.rangefence.store;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;

/**
 * Keys with one prefix, in order and as of one instant.
 *
 * @param more whether further keys had the prefix at that instant, in which case the page is full
 */
public record KeyPage(List<Entry> entries, boolean more) {
  public static final int MAX_ENTRIES = 1024;

  /** A key that has a value. */
  public record Entry(Key key, Version version) {}

  /** Cuts {@code found}, which a store gathers one longer than {@code limit} if it can. */
  public static KeyPage of(List<Entry> found, int limit) {
    return new KeyPage(found.stream().limit(limit).toList(), found.size() > limit);
  }

  /** Throws unless a page may be asked for with this limit. */
  public static void checkLimit(int limit) {
    if (limit < 1 || limit > MAX_ENTRIES) {
      throw new IllegalArgumentException("a page has 1 to " + MAX_ENTRIES + " keys, not " + limit);
    }
  }
}
