package dev.rangefence.cache.keys.handover;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the keys that this server has sent writes for, in one interval, since the log was
 * opened (M1). A log that is closed has lost count, and takes every key for written. Any thread.
 */
public final class WriteLog {
  private final Transfers transfers;
  private final Interval interval;
  private @Nullable Set<Integer> hashes = new HashSet<>();

  WriteLog(Transfers transfers, Interval interval) {
    this.transfers = transfers;
    this.interval = interval;
  }

  void willWrite(Key key) {
    if (interval.contains(key.position())) {
      add(key.hashCode());
    }
  }

  private synchronized void add(int hash) {
    if (hashes != null && hashes.add(hash) && !transfers.chargeHashes(1)) {
      close();
    }
  }

  synchronized boolean mayHave(int hash) {
    return hashes == null || hashes.contains(hash);
  }

  /** The hashes in no order, or null if the log is closed. */
  synchronized int @Nullable [] hashes() {
    if (hashes == null) {
      return null;
    }
    int[] array = new int[hashes.size()];
    int at = 0;
    for (int hash : hashes) {
      array[at++] = hash;
    }
    return array;
  }

  /** Returns the last {@link #hashes}. */
  public synchronized int @Nullable [] close() {
    int[] last = hashes();
    if (last != null) {
      hashes = null;
      transfers.forget(interval, this);
      transfers.chargeHashes(-last.length);
    }
    return last;
  }
}
