package dev.rangefence.control.admin;

/** An admin request that did not succeed. The message is fit to show to an operator. */
public final class AdminException extends RuntimeException {
  /** What is known of the request. */
  public enum Kind {
    /** The controller said no, and changed nothing. */
    REFUSED,
    /** No leading controller took the request up in time, so nothing changed. */
    UNREACHABLE,
    /** It may or may not take effect. Every request is safe to repeat. */
    UNKNOWN
  }

  private final Kind kind;

  public AdminException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
