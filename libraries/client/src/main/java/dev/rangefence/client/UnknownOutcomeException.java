package dev.rangefence.client;

/**
 * The write may have been applied, or may still be: at most once, and never on top of a write that
 * begins from now on. Repeat it only on the condition of a version.
 */
public final class UnknownOutcomeException extends WriteException {
  private final Reason reason;

  /** Takes why the outcome is not known, as a kind and in words. */
  public UnknownOutcomeException(Reason reason, String detail) {
    super("the write may or may not be applied: " + detail);
    this.reason = reason;
  }

  /** Why the outcome is not known. */
  public Reason reason() {
    return reason;
  }
}
