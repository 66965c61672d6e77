package dev.rangefence.raft;

/** What became of a submitted command. */
public sealed interface Outcome<R> {
  /** It is durable on a majority, and this replica's machine has applied it. */
  record Applied<R>(R result) implements Outcome<R> {}

  /** It is not in the log, and never will be. */
  record Refused<R>(Reason reason) implements Outcome<R> {}

  /**
   * It may be in the log, and may commit later under another leader. Losing leadership after taking
   * the command ends here, never in {@link Refused}.
   */
  record InDoubt<R>() implements Outcome<R> {}

  /** Why a command was refused. */
  enum Reason {
    NOT_LEADER,
    /** Too much is waiting to be committed, or the disk has stalled. */
    BUSY,
    DISK_FULL
  }
}
