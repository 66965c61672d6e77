package dev.rangefence.cache.keys;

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

  /** Returns the hashes in no order, or null if the log was closed already. */
  public synchronized int @Nullable [] close() {
    Set<Integer> all = hashes;
    if (all == null) {
      return null;
    }
    hashes = null;
    transfers.forget(this);
    transfers.chargeHashes(-all.size());
    int[] array = new int[all.size()];
    int at = 0;
    for (int hash : all) {
      array[at++] = hash;
    }
    return array;
  }
}
