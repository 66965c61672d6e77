package dev.rangefence.load;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.store.load.Digest;

/** Gathers a {@link Digest}. For any thread. */
public final class Contents {
  private Digest digest = Digest.EMPTY;

  /** Add each key once. */
  public void add(Key key, Bytes value) {
    add(Digest.of(key, value));
  }

  public synchronized void add(Digest more) {
    digest = digest.plus(more);
  }

  public synchronized Digest digest() {
    return digest;
  }
}
