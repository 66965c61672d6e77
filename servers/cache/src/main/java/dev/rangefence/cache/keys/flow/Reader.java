package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.Version;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;
import java.util.List;

/** Waits for one key that was not a hit. It gets exactly one answer, on any thread. */
public interface Reader {
  /**
   * The version whose value this reader has. If that is the answer, its value may be left empty.
   */
  default Version held() {
    return Version.ABSENT;
  }

  /** For how much longer its caller will wait. */
  default long nanosLeft(long nowNanos) {
    return Long.MAX_VALUE;
  }

  /** The time for which any of {@code readers} will wait, or zero. */
  static long nanosLeft(List<Reader> readers, long nowNanos) {
    long nanos = 0;
    for (Reader reader : readers) {
      nanos = Math.max(nanos, reader.nanosLeft(nowNanos));
    }
    return nanos;
  }

  /**
   * Whether its client came here only to spare the owner, and asks there if it is refused (R11).
   */
  default boolean sparesTheOwner() {
    return false;
  }

  /** Says why the answer will take a while. The last word counts. */
  default void waitsFor(Trace.Wait wait) {}

  /**
   * @param sinceNanos a time by which this had become storage's latest (S1)
   */
  void found(Stored stored, long sinceNanos);

  void declined(Decline why);
}
