package dev.rangefence.client;

/** No fresh answer could be had. The client fails a read rather than give a stale answer. */
public final class ReadException extends RuntimeException {
  private final Reason reason;

  /** Makes one with no stack trace, since that of an event loop would tell the caller nothing. */
  public ReadException(Reason reason, String detail) {
    this(reason, detail, false);
  }

  private ReadException(Reason reason, String detail, boolean traced) {
    super(detail, null, true, traced);
    this.reason = reason;
  }

  /** Why the read failed. */
  public Reason reason() {
    return reason;
  }

  /** The same failure, with the stack of the thread that waited for it. */
  ReadException rethrown() {
    return new ReadException(reason, String.valueOf(getMessage()), true);
  }
}
