package dev.rangefence.cache.keys.handover;

import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.reads.KeySet;
import dev.rangefence.cache.keys.reads.KeySetLoader;
import dev.rangefence.cache.keys.reads.KnownHashes;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hints of one copy are storage's latest, without asking storage (M1). Any thread.
 *
 * <p>A hint was its sender's entry in some tenure, and only that sender could write while its guard
 * stood. If this server's install replaced that very guard, nobody came between the two. So a hint
 * of the tenure that ended under that guard is current unless one of the two has written its key,
 * and each has logged its writes from before the hint was read. So an arrival must be made before
 * the install is answered.
 */
public final class Arrival implements KeySetLoader.Bequest {
  /** {@code written} is sorted. */
  @SuppressWarnings("ArrayRecordComponent") // It is private, and never compared.
  private record Succession(List<Tenure.Run> from, int[] written, Tenure to) {}

  private final Transfers transfers;
  private final Interval interval;
  private final WriteLog ownWrites;
  private final Map<Interval, int[]> keySets = new HashMap<>();

  /** For each of the sender's tenures, what its hints have here in place of a tenure's id. */
  private final Map<Long, Long> labels = new HashMap<>();

  private @Nullable Succession succession;
  private boolean closed;

  Arrival(Transfers transfers, Interval interval) {
    this.transfers = transfers;
    this.interval = interval;
    this.ownWrites = transfers.logWrites(interval);
  }

  /**
   * Takes the last owner's word.
   *
   * @param from the tenures that ended under the guard which the install of {@code to} replaced
   * @param written the hashes of the keys that they wrote after the copy began
   * @param sets their sets of existing keys (C9)
   */
  public synchronized void succeed(
      List<Tenure.Run> from, int[] written, List<KnownHashes> sets, Tenure to) {
    sets.forEach(set -> keySets.put(set.part(), set.table()));
    int[] sorted = written.clone();
    Arrays.sort(sorted);
    succession = new Succession(from, sorted, to);
  }

  /** Leaves the hints that remain to storage, and returns whether they were kept from it. */
  public synchronized boolean close() {
    boolean waiting = !isSettled();
    closed = true;
    ownWrites.close();
    keySets.clear();
    transfers.forget(this, labels.values());
    labels.clear();
    return waiting;
  }

  Interval interval() {
    return interval;
  }

  /** Completes {@code set} with the last owner's keys and this server's writes, if it can. */
  @Override
  public synchronized boolean bequeath(KeySet set) {
    int[] table = keySets.remove(set.part());
    int[] written = ownWrites.hashes();
    if (table == null
        || written == null
        || succession == null
        || succession.to().id() != set.tenure().id()) {
      return false;
    }
    set.inherit(table);
    for (int hash : written) {
      set.add(hash);
    }
    set.complete();
    return true;
  }

  synchronized long labelOf(long sendersTenureId) {
    return closed ? 0 : labels.computeIfAbsent(sendersTenureId, _ -> transfers.newLabel(this));
  }

  @Override
  public synchronized boolean isSettled() {
    return closed || succession != null;
  }

  /**
   * On the loop of the hint's key, where no write can begin meanwhile.
   *
   * @param generation the one that a hint of a {@linkplain Fronting fronted} key must be of, else 0
   */
  synchronized boolean vouchesFor(Entry hint, Tenure tenure, long generation) {
    return succession != null
        && succession.to().id() == tenure.id()
        && isOfLastTenure(hint, succession.from(), generation)
        && !wasWrittenBySender(hint.hash(), succession.written())
        && !ownWrites.mayHave(hint.hash());
  }

  private boolean isOfLastTenure(Entry hint, List<Tenure.Run> tenures, long generation) {
    for (Tenure.Run run : tenures) {
      if (run.interval().contains(hint.position())) {
        return labels.getOrDefault(Fronting.label(run.id(), generation), 0L) == hint.tenureId();
      }
    }
    return false;
  }

  private static boolean wasWrittenBySender(int hash, int[] written) {
    return Arrays.binarySearch(written, hash) >= 0;
  }
}
