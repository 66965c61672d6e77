package dev.rangefence.raft.history;

/** A promise that a group broke. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  enum Check {
    /** Each acknowledged write keeps its place in the sequence for good. */
    NOTHING_LOST,
    /** A read behind a barrier has everything that any client had seen when the read began. */
    NO_STALE_BARRIER,
    /** All that clients saw is a prefix of one sequence, with no write twice and none refused. */
    ONE_HISTORY,
    /** Where enough disks are sound, the group commits again and every member catches up. */
    RECOVERY
  }

  Violation(Check check, String details) {
    super(check + ": " + details);
  }
}
