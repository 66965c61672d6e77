package dev.rangefence.store;

/** A read that storage did not answer in time, or that was shed to protect it. */
public final class StoreUnavailable extends RuntimeException {
  private final boolean overloaded;

  private StoreUnavailable(String message, boolean overloaded) {
    super(message, null, false, false);
    this.overloaded = overloaded;
  }

  public static StoreUnavailable unreachable(String why) {
    return new StoreUnavailable("storage is unavailable: " + why, false);
  }

  public static StoreUnavailable overloaded() {
    return new StoreUnavailable("storage is overloaded", true);
  }

  /** Whether the read was shed, in which case trying again at once makes matters worse. */
  public boolean isOverloaded() {
    return overloaded;
  }
}
