package dev.rangefence.client.reads;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells from the changes that one read has seen whether a pause of writes can help it (S5).
 *
 * <p>One key that changes all the time needs none, since the others only have to reach past its
 * arrival ({@link Spans}). Nor does a single change of a second key. So a pause is due once the
 * keys beside the busiest have changed twice.
 */
final class Churn {
  private static final int CHANGES_THAT_NEED_A_PAUSE = 2;

  private final Map<Integer, Integer> changesBySlot = new HashMap<>();
  private int all;
  private int ofBusiest;

  /**
   * @param wasYoung whether the answer that has ended had itself only just begun. At a slot's first
   *     change, that shows one more
   */
  void noteChange(int slot, boolean wasYoung) {
    int changes = wasYoung && !changesBySlot.containsKey(slot) ? 2 : 1;
    all += changes;
    ofBusiest = Math.max(ofBusiest, changesBySlot.merge(slot, changes, Integer::sum));
  }

  boolean needsPauses() {
    return all - ofBusiest >= CHANGES_THAT_NEED_A_PAUSE;
  }
}
