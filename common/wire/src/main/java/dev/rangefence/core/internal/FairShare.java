package dev.rangefence.core.internal;

/**
 * How much of a shared memory limit one user may hold: three times what it leaves free. A user who
 * is alone gets three quarters, and however many others hoard, some is left for the next.
 */
public final class FairShare {
  private static final int TIMES_THE_FREE = 3;

  private FairShare() {}

  /** Both amounts are as they would be after the user has taken what it asks for. */
  public static boolean allows(long userBytes, long freeBytes) {
    return userBytes <= TIMES_THE_FREE * freeBytes;
  }
}
