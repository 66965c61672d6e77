package dev.rangefence.cache.keys;

import dev.rangefence.store.KeyPage;

/** Waits for one page of a listing. It gets exactly one answer, on any thread. */
public interface PageReader {
  /** Whether the page's age is worth more work for storage, if only storage can tell it. */
  default boolean wantsAge() {
    return false;
  }

  /**
   * Takes a page that was current at some moment after it was asked for.
   *
   * @param sinceNanos a time, by this server's clock, from which it was current up to that moment
   */
  void found(KeyPage page, long sinceNanos);

  void declined(Decline why);
}
