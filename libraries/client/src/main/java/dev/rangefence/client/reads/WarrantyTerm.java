package dev.rangefence.client.reads;

import dev.rangefence.protocol.WarrantyField;

/**
 * How long a warranty this client asks for (S8). On the loop.
 *
 * <p>The slower a round is, the likelier a key changes during it, and the further rounds then make
 * all rounds slower still. A warranty that outlasts the round spares most of them, but writes wait
 * for it. So the client asks only while it meets keys that have changed within a few rounds' time.
 */
final class WarrantyTerm {
  /** An answer is young if it has been true for less than so many rounds would take. */
  private static final int YOUNG_ROUNDS = 16;

  private static final int ROUNDS_PER_TERM = 2;

  /** Each round that needs less takes this part off the term. */
  private static final int DECAY = 8;

  private static final long MIN_NANOS = 250_000;
  private static final long MEMORY_NANOS = 1_000_000_000;

  private long termNanos;
  private long notedNanos;

  /** Takes a round of a snapshot, and since when its youngest answer has been true. */
  void noteRound(long startNanos, long endNanos, long youngestSinceNanos) {
    long tookNanos = endNanos - startNanos;
    boolean young = endNanos - youngestSinceNanos < YOUNG_ROUNDS * tookNanos;
    long before = nanos(endNanos);
    termNanos = Math.max(before - before / DECAY, young ? ROUNDS_PER_TERM * tookNanos : 0);
    notedNanos = endNanos;
  }

  /** Zero for none. */
  int nanos(long nowNanos) {
    return termNanos < MIN_NANOS || nowNanos - notedNanos > MEMORY_NANOS
        ? 0
        : (int) Math.min(termNanos, WarrantyField.MAX_NANOS);
  }
}
