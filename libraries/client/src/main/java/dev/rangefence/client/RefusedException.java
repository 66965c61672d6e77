package dev.rangefence.client;

/** The write was not applied and never will be, so it is safe to try again. */
public final class RefusedException extends WriteException {
  private final Reason reason;

  RefusedException(Reason reason, String detail) {
    super("the write was not applied: " + detail);
    this.reason = reason;
  }

  /** Why the write was refused. */
  public Reason reason() {
    return reason;
  }
}
