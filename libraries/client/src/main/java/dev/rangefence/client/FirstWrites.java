package dev.rangefence.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Writes keys that have neither a value nor a tombstone under their range's token. The stamp of
 * such a key is that token's first version, which no write has, so the condition is the absence
 * with that bound (C12). The token is guessed. A wrong guess costs a conflict, which has the stamp.
 */
final class FirstWrites {
  private static final int SLICE_BITS = 12;
  private static final int MAX_GUESSES = 8;

  private final RangefenceClient client;

  /** The absence that last held in each slice of the positions. */
  private final AtomicReferenceArray<Version> unwritten =
      new AtomicReferenceArray<>(1 << SLICE_BITS);

  /** The guess for a new slice. The first one is met by no key. */
  private volatile Version latest = Absence.upTo(Version.ABSENT);

  FirstWrites(RangefenceClient client) {
    this.client = client;
  }

  /** A conflict means that the key has a value, or was deleted. */
  CompletableFuture<WriteOutcome> write(Key key, Bytes value) {
    unwritten.compareAndSet(sliceOf(key), null, latest);
    return write(key, value, unwritten.get(sliceOf(key)), MAX_GUESSES);
  }

  private CompletableFuture<WriteOutcome> write(Key key, Bytes value, Version guess, int left) {
    if (left == 0) {
      return completedFuture(
          new WriteOutcome.Refused(Reason.UNAVAILABLE, "the key's range keeps getting new tokens"));
    }
    return client
        .write(key, value, Condition.ifVersion(guess))
        .thenCompose(outcome -> {
          if (outcome instanceof WriteOutcome.Conflict met && isUnwritten(met.current())) {
            latest = met.current();
            unwritten.set(sliceOf(key), met.current());
            return write(key, value, met.current(), left - 1);
          }
          return completedFuture(outcome);
        });
  }

  private static boolean isUnwritten(Version stamp) {
    return Absence.hasBound(stamp) && new Version(-stamp.encode()).sequence() == 0;
  }

  private static int sliceOf(Key key) {
    return (int) (key.position() >>> (Long.SIZE - SLICE_BITS));
  }
}
