package dev.rangefence.core.link;

/**
 * A set of formats. A process knows those of its release, and says so on each link. A cluster uses
 * one only once every node knows it: from its founding, or from the end of an upgrade (I10).
 *
 * <p>The order is part of the formats on the wire and on disk.
 */
public enum ClusterVersion {
  V0_3,
  /** Adds compressed values. */
  V0_4,
  V0_5,
  V0_6;

  /** That of this release. */
  public static final ClusterVersion CURRENT = V0_6;

  public boolean isAtLeast(ClusterVersion other) {
    return compareTo(other) >= 0;
  }

  public ClusterVersion max(ClusterVersion other) {
    return isAtLeast(other) ? this : other;
  }

  /** Such as "0.4". */
  public String label() {
    return name().substring(1).replace('_', '.');
  }
}
