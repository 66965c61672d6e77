package dev.rangefence.core.internal;

import dev.rangefence.core.Version;

/**
 * Tells one absence of a key from the next (C12). An absence has a <em>bound</em>: a version that
 * every later write of the key is above. Its {@linkplain Version#encode encoded version} is that
 * bound, negated.
 */
public final class Absence {
  private Absence() {}

  /** The encoded version. With 0 for want of a bound, it is one that no stamp can meet. */
  public static long upTo(long bound) {
    return -Math.max(bound, Version.MAX_SEQUENCE);
  }

  /** The version of an absence with this bound. */
  public static Version upTo(Version bound) {
    return Version.decode(upTo(bound.value()));
  }

  /**
   * The version of an absence that was found after its owner had given out {@code bound}. One with
   * a bound of its own keeps that, since the owner's may cover a write that has yet to land.
   */
  public static Version of(Version found, long bound) {
    return hasBound(found) ? found : Version.decode(upTo(bound));
  }

  /** The same version if it is exact, and otherwise an absence that no stamp can meet. */
  public static Version of(Version found) {
    return found.isExact() ? found : upTo(Version.ABSENT);
  }

  public static boolean hasBound(Version version) {
    return version.encode() < 0;
  }

  /**
   * Whether a key that has no value, and this stamp (S2), is still in the absence {@code seen}. A
   * stamp has the guard's token, so a bound with a higher one is not of this cluster's past (I2).
   */
  public static boolean lasts(Version seen, Version stamp) {
    Version bound = new Version(-Math.max(seen.encode(), -Long.MAX_VALUE));
    return bound.token().equals(stamp.token()) && !stamp.isAbove(bound);
  }
}
