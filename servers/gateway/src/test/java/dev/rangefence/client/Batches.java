package dev.rangefence.client;

import dev.rangefence.protocol.Transaction;

/** Lets a stand-in for the client see what a batch holds. */
public final class Batches {
  private Batches() {}

  public static Transaction onWire(Batch batch) {
    if (batch.excess() != null) {
      throw new AssertionError(batch.excess());
    }
    return batch.toTransaction(true);
  }
}
