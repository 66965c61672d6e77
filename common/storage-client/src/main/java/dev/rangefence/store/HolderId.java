package dev.rangefence.store;

/**
 * Names the lease that a token was granted to, by that lease's random nonce. Controllers that were
 * restored from a copy can issue a token a second time, but not to the same holder (G10).
 */
public record HolderId(long value) {
  /** Holds the tokens of ranges that have no owner, under which nothing is ever written. */
  public static final HolderId NOBODY = new HolderId(0);
}
