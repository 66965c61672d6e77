package dev.rangefence.client.copies;

/**
 * What one client's read leases have lately saved, less what their recalls cost. One key tells too
 * little before it has changed a few times, so this decides whether a new copy is leased on trust.
 *
 * <p>A recall is a message and its acknowledgement, and holds up a write. A local read repays that
 * if its whole query stays at home, or if its key would have travelled alone, as nearly all do in a
 * large cluster. Otherwise it takes one key out of a request that leaves anyway.
 *
 * <p>It also rations the pings that keep leases alive. A ping saves no message, since the first
 * read after a lapse renews all the leases of its link. It saves a round trip, and only for a query
 * that stays at home.
 *
 * <p>Any thread, with no synchronisation: a lost update only blurs an estimate.
 */
public final class LeaseAccount {
  /** A message and its reply cost about as much as this many keys in one. */
  private static final int MESSAGE = 16;

  private static final int LIMIT = 64 * MESSAGE;
  private static final int MAX_PINGS = 256;
  private static final int KEYS_PER_SAMPLE = 256;

  private int balance = LIMIT / 4;
  private int pings;

  /** What it saves to take one key out of its request. */
  private int keyWorth = 1;

  private int keysSent;
  private int keysSentAlone;

  public void countRequest(int keys) {
    keysSent += keys;
    keysSentAlone += keys == 1 ? 1 : 0;
    if (keysSent >= KEYS_PER_SAMPLE) {
      keyWorth = 1 + (MESSAGE - 1) * keysSentAlone / keysSent;
      keysSent = 0;
      keysSentAlone = 0;
    }
  }

  /** At the limits it stores nothing, so threads that read share the fields for free. */
  public void countLocalReads(int keys, boolean wholeQuery) {
    if (keys > 0 && balance < LIMIT) {
      balance = Math.min(LIMIT, balance + keys * keyWorth + (wholeQuery ? MESSAGE : 0));
    }
    if (keys > 0 && wholeQuery && pings < MAX_PINGS) {
      pings++;
    }
  }

  /** Queries that another process has answered wholly from copies that were sublet to it. */
  void countReadsElsewhere(int queries) {
    balance = Math.min(LIMIT, balance + Math.min(queries, LIMIT) * MESSAGE);
    pings = Math.min(MAX_PINGS, pings + queries);
  }

  void countRecall() {
    balance = Math.max(-LIMIT, balance - MESSAGE);
  }

  boolean isInDebt() {
    return balance < 0;
  }

  /** Allows one ping for each query that has stayed at home. */
  public boolean takePing() {
    boolean earned = pings > 0;
    if (earned) {
      pings--;
    }
    return earned;
  }
}
