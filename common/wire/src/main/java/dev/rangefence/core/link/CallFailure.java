package dev.rangefence.core.link;

import dev.rangefence.core.internal.Causes;
import org.jspecify.annotations.Nullable;

/** A call that got no reply. */
public final class CallFailure extends RuntimeException {
  /** What is known of the request. */
  public enum Kind {
    /** It never left this process. */
    NOT_SENT,
    /** It never left this process, and the peer will refuse the next attempt too. */
    REJECTED,
    /** It was sent, and may be acted on at any later time. */
    UNANSWERED
  }

  private final Kind kind;

  public CallFailure(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** Finds the failed call behind what a future completed with. */
  public static @Nullable CallFailure in(Throwable failure) {
    return Causes.unwrap(failure) instanceof CallFailure call ? call : null;
  }

  /** False only if {@code failure} proves that the request never left this process. */
  public static boolean mayHaveArrived(Throwable failure) {
    CallFailure call = in(failure);
    return call == null || call.kind == Kind.UNANSWERED;
  }
}
