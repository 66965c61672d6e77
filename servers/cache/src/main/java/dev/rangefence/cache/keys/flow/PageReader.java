package dev.rangefence.cache.keys.flow;

import dev.rangefence.store.KeyPage;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Waits for one page of a listing. It gets exactly one answer, on any thread. */
public interface PageReader {
  /** Whether the page's age is worth more work for storage, if only storage can tell it. */
  default boolean wantsAge() {
    return false;
  }

  /** Stands for the client's link, which takes turns with others. Null for a write's check. */
  default @Nullable Object link() {
    return null;
  }

  /** As {@link Reader#nanosLeft}. */
  default long nanosLeft(long nowNanos) {
    return Long.MAX_VALUE;
  }

  default boolean wantsLease() {
    return false;
  }

  /**
   * Comes just before {@link #found}, if at all. The page may be leased to a holder that is
   * registered for its prefix and then finds that the offer stands (R7). Any thread may test that.
   */
  default void mayLeaseWhile(BooleanSupplier offerStands) {}

  /**
   * Takes a page that was current at some moment after it was asked for.
   *
   * @param sinceNanos a time, by this server's clock, from which it was current up to that moment
   */
  void found(KeyPage page, long sinceNanos);

  void declined(Decline why);
}
