package dev.rangefence.client;

/** Why an operation failed. Whether a write was applied is told by its outcome, never by this. */
public enum Reason {
  /** No answer came in time. */
  TIMEOUT,
  /** A connection was lost, or the cluster could not finish the operation. */
  UNAVAILABLE,
  /** The client or the cluster has too much to do. Back off. */
  OVERLOADED,
  /** A value, a batch or the number of keys is past its limit. */
  TOO_LARGE,
  /**
   * Wrong credentials, a missing right, another cluster or another version. Or a fronted key that
   * is misspelled, or whose table or column is gone.
   */
  DENIED,
  /** The calling thread was interrupted while it waited. Its interrupt flag is set again. */
  INTERRUPTED,
  /** The client was closed. */
  CLOSED
}
