package dev.rangefence.client.reads;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells from the changes that one read has seen which pauses of writes can help it (S5).
 *
 * <p>One key that changes all the time needs none, since the others only have to reach past its
 * arrival ({@link Spans}). Nor does a single change of a second key. So pauses are due once the
 * keys beside the busiest have changed twice, and even then the busiest is spared, unless there are
 * several others or the one goes on changing.
 */
final class Churn {
  static final int NO_SLOT = -1;

  private static final int CHANGES_THAT_NEED_PAUSES = 2;
  private static final int CHANGES_THAT_SPARE_NONE = 4;

  private final Map<Integer, Integer> changesBySlot = new HashMap<>();
  private int all;
  private int most;

  /** A read sees a key change once a round at most, so only ages tell which is written most. */
  private int youngestSlot = NO_SLOT;

  private long youngestNanos = Long.MAX_VALUE;

  /**
   * @param wasYoung whether the answer that has ended had itself only just begun. At a slot's first
   *     change, that shows one more
   */
  void noteChange(int slot, boolean wasYoung) {
    int changes = wasYoung && !changesBySlot.containsKey(slot) ? 2 : 1;
    all += changes;
    most = Math.max(most, changesBySlot.merge(slot, changes, Integer::sum));
  }

  /** Takes an age that counts from the key's last write, as a deputy's does not. */
  void noteAge(int slot, long ageNanos) {
    if (ageNanos < youngestNanos && changesBySlot.containsKey(slot)) {
      youngestSlot = slot;
      youngestNanos = ageNanos;
    }
  }

  boolean needsPauses() {
    return all - most >= CHANGES_THAT_NEED_PAUSES;
  }

  /** The slot whose writes may go on, or {@link #NO_SLOT}. */
  int spared() {
    int ofOthers = all - changesBySlot.getOrDefault(youngestSlot, 0);
    return changesBySlot.size() <= 2 && ofOthers < CHANGES_THAT_SPARE_NONE ? youngestSlot : NO_SLOT;
  }
}
