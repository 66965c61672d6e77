package dev.rangefence.verify.history;

/** Something that was done to the cluster. */
public record Event(long atNanos, Kind kind, String text) {
  /** The order is part of the file format. */
  public enum Kind {
    /** Harmless, or the end of a fault that the cluster should have got round by itself. */
    STEP,
    /** An outage is counted from the last of these before it. */
    FAULT,
    /** The end of a fault under which nothing could be served. Outages are counted from here. */
    REPAIR,
    /** Every key is absent again. No operation is open at that moment. */
    DATA_DESTROYED
  }
}
