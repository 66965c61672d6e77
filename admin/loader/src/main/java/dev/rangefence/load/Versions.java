package dev.rangefence.load;

import dev.rangefence.core.Version;
import java.math.BigInteger;

/**
 * The versions of some keys, as their sum. A key that is written again gets a higher version, also
 * after a loss, so no change can make up for another. For any thread.
 */
public final class Versions {
  private BigInteger sum = BigInteger.ZERO;

  /** Add each key's at most once. */
  public synchronized void add(Version version) {
    sum = sum.add(BigInteger.valueOf(version.value()));
  }

  boolean matches(Versions earlier) {
    return sum().equals(earlier.sum());
  }

  private synchronized BigInteger sum() {
    return sum;
  }
}
