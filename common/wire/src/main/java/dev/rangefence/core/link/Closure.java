package dev.rangefence.core.link;

/** Why a link ended. */
public record Closure(String reason, Kind kind) {
  /** The link never opened, and the next one to that address will not end so. */
  public static final Closure DIAL_AGAIN =
      lost("its key needs the JDK's TLS, which the next attempt uses");

  /** The other end knows none of this release's formats (I10). */
  public static final Closure TOO_OLD =
      rejected(
          "releases before 0.4 cannot work with 0.4.1 or later: upgrade the older client or node");

  /** What a caller should make of it. */
  public enum Kind {
    /** Another attempt may work. */
    LOST,
    /** The ends cannot work together as they are set up: another version, or bad credentials. */
    REJECTED,
    /** The address belongs to a cluster with another id (I1). */
    OTHER_CLUSTER
  }

  public static Closure lost(String reason) {
    return new Closure(reason, Kind.LOST);
  }

  public static Closure rejected(String reason) {
    return new Closure(reason, Kind.REJECTED);
  }

  /** Whether trying again will not help, so that the user should see the reason. */
  public boolean rejected() {
    return kind != Kind.LOST;
  }
}
