package dev.rangefence.simulation;

/** A named check has failed. */
final class Violation extends AssertionError {
  /** What the simulation checks. */
  enum Check {
    /** No write is applied after a higher token was installed at its position. */
    NO_LATE_WRITE,
    /** Storage applies a key's versions in rising order, and so each at most once. */
    VERSIONS_RISE,
    /** At no moment could two servers answer for one key from memory. */
    SINGLE_OWNER,
    /** At every moment, each entry that could be served is storage's latest commit. */
    HITS_ARE_FRESH,
    /** A read, a page or a run of a snapshot shows storage as it was at one instant of the call. */
    ONE_INSTANT,
    /** A batch is one write, made at an instant when its checks held. A conflict has a cause. */
    WHOLE_BATCH,
    /** A database is used only with all that clients were told, or an operator has given up. */
    NO_SILENT_LOSS,
    /** What the clients saw keeps every promise but the one on outages. */
    HISTORY,
    /** Applications see nothing but one source, whole, less what they have deleted. */
    WHOLE_LOAD,
    /** No key that an application has deleted has a value again. */
    DELETES_LAST,
    /** Within 30 s of the last fault, every key takes writes and serves hits again. */
    RECOVERY
  }

  Violation(Check check, String detail) {
    super(check + ": " + detail);
  }
}
