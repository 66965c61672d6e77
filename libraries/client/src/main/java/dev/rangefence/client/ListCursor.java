package dev.rangefence.client;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.PageRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Says where a {@link Listing} begins. It is immutable, and holds nothing open on any server. */
public final class ListCursor {
  private final PageRequest request;

  /** Of the pages before this one, or null if the caller has skipped some keys. */
  private final @Nullable Fingerprint earlier;

  private final boolean bringsValues;

  ListCursor(PageRequest request, @Nullable Fingerprint earlier, boolean bringsValues) {
    this.bringsValues = bringsValues;
    this.request = request;
    this.earlier = earlier;
  }

  /** Begins at the first key under {@code prefix}. Its pages have up to 1,000 keys. */
  public static ListCursor of(Prefix prefix) {
    return new ListCursor(
        new PageRequest(prefix, null, Limits.MAX_KEYS_PER_PAGE), Fingerprint.EMPTY, false);
  }

  /**
   * Begins above {@code key}, which need not exist.
   *
   * @throws IllegalArgumentException unless the key is under the prefix
   */
  public ListCursor after(Key key) {
    return new ListCursor(
        new PageRequest(request.prefix(), key, request.limit()), null, bringsValues);
  }

  /**
   * Sets the size of this page and of those that follow it, for {@code listPage}.
   *
   * @throws IllegalArgumentException unless it is from 1 to 1,000
   */
  public ListCursor limit(int keys) {
    return new ListCursor(
        new PageRequest(request.prefix(), request.after(), keys), earlier, bringsValues);
  }

  /** Has this page and those that follow it come with their {@link Listing#values}. */
  public ListCursor withValues() {
    return new ListCursor(request, earlier, true);
  }

  /** Whether the page comes with its values. */
  public boolean bringsValues() {
    return bringsValues;
  }

  /** The prefix that is listed. */
  public Prefix prefix() {
    return request.prefix();
  }

  /** The key above which the page begins, or nothing for the first page. */
  public Optional<Key> after() {
    return Optional.ofNullable(request.after());
  }

  /** The most keys that the page holds. */
  public int limit() {
    return request.limit();
  }

  Key name() {
    return PageNames.of(request);
  }

  @Nullable Fingerprint earlier() {
    return earlier;
  }

  @Override
  public String toString() {
    return request.toString();
  }
}
