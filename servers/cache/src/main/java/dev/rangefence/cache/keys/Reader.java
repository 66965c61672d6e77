package dev.rangefence.cache.keys;

import dev.rangefence.core.Version;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;

/** Waits for one key that was not a hit. It gets exactly one answer, on any thread. */
public interface Reader {
  /**
   * The version whose value this reader has. If that is the answer, its value may be left empty.
   */
  default Version held() {
    return Version.ABSENT;
  }

  /** Says why the answer will take a while. The last word counts. */
  default void waitsFor(Trace.Wait wait) {}

  /**
   * @param sinceNanos a time by which this had become storage's latest (S1)
   */
  void found(Stored stored, long sinceNanos);

  void declined(Decline why);
}
