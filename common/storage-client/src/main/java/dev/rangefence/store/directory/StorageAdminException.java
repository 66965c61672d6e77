package dev.rangefence.store.directory;

import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.CallFailure;

/** A request about storage that was not seen through. The message is for the operator. */
public final class StorageAdminException extends RuntimeException {
  /** What is known of the request. */
  public enum Kind {
    /** It had no effect, and would have none if it were repeated. */
    REFUSED,
    /** It had no effect, for want of a leader or because other work was in its way. */
    UNAVAILABLE,
    /** It may have taken effect, or may yet. */
    UNKNOWN
  }

  private final Kind kind;

  public StorageAdminException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  /** Finds the one behind what a future failed with. Any other failure proves nothing. */
  public static StorageAdminException in(Throwable failure) {
    Throwable cause = Causes.unwrap(failure);
    if (cause instanceof CallFailure call) {
      Kind kind =
          switch (call.kind()) {
            case NOT_SENT -> Kind.UNAVAILABLE;
            case REJECTED -> Kind.REFUSED;
            case UNANSWERED -> Kind.UNKNOWN;
          };
      return new StorageAdminException(kind, "no answer from " + call.getMessage());
    }
    return cause instanceof StorageAdminException known
        ? known
        : new StorageAdminException(Kind.UNKNOWN, String.valueOf(cause));
  }

  public Kind kind() {
    return kind;
  }

  public String why() {
    return String.valueOf(getMessage());
  }
}
