package dev.rangefence.client;

/**
 * What one client's read leases have lately saved, less what their recalls cost. One key tells too
 * little before it has changed a few times, so this decides whether a new copy is leased on trust.
 *
 * <p>A recall is a message and its acknowledgement, and holds up a write. A local read repays that
 * only if its whole query stays at home. Otherwise it takes one key out of a request that leaves
 * anyway.
 *
 * <p>Any thread, with no synchronisation: a lost update only blurs an estimate.
 */
final class LeaseAccount {
  /** A message and its reply cost about as much as this many keys in one. */
  private static final int MESSAGE = 16;

  private static final int LIMIT = 64 * MESSAGE;

  private int balance = LIMIT / 4;

  /** At the limit it stores nothing, so threads that read share the field for free. */
  void countLocalReads(int keys, boolean wholeQuery) {
    if (keys > 0 && balance < LIMIT) {
      balance = Math.min(LIMIT, balance + keys + (wholeQuery ? MESSAGE : 0));
    }
  }

  void countRecall() {
    balance = Math.max(-LIMIT, balance - MESSAGE);
  }

  boolean isInDebt() {
    return balance < 0;
  }
}
