package dev.rangefence.client;

/**
 * Sets what a client's leases save against what their recalls cost. One key says little before it
 * has changed a few times, but if writes follow reads, all keys together say so at once. Loop only.
 */
final class RecallAccount {
  /** A recall is two packets of its own, and a local read spares only one key of a request. */
  private static final int READS_PER_RECALL = 16;

  private static final long FIRST_CREDIT = 16 * READS_PER_RECALL;
  private static final long MAX_CREDIT = 1024 * READS_PER_RECALL;
  private static final long MAX_DEBT = 16 * READS_PER_RECALL;

  private long balance = FIRST_CREDIT;
  private long localReadsSeen;

  /** Takes the number of local reads that the client has ever made. */
  void earn(long localReads) {
    balance = Math.min(MAX_CREDIT, balance + localReads - localReadsSeen);
    localReadsSeen = localReads;
  }

  void payForRecall() {
    balance = Math.max(-MAX_DEBT, balance - READS_PER_RECALL);
  }

  boolean inDebt() {
    return balance < 0;
  }
}
