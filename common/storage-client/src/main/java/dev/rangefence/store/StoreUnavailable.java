package dev.rangefence.store;

/** A read that storage did not answer in time, rejected, or that was shed to protect it. */
public final class StoreUnavailable extends RuntimeException {
  private enum Kind {
    UNREACHABLE,
    OVERLOADED,
    REJECTED
  }

  private final Kind kind;

  private StoreUnavailable(String message, Kind kind) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public static StoreUnavailable unreachable(String why) {
    return new StoreUnavailable("storage is unavailable: " + why, Kind.UNREACHABLE);
  }

  public static StoreUnavailable overloaded() {
    return new StoreUnavailable("storage is overloaded", Kind.OVERLOADED);
  }

  /** Storage answered with an error, whose words {@code cause} gives for users. */
  public static StoreUnavailable rejected(String cause) {
    return new StoreUnavailable(cause, Kind.REJECTED);
  }

  /** Whether the read was shed, in which case trying again at once makes matters worse. */
  public boolean isOverloaded() {
    return kind == Kind.OVERLOADED;
  }

  /** Whether storage answered with an error, in which case trying again soon will not help. */
  public boolean isRejected() {
    return kind == Kind.REJECTED;
  }
}
