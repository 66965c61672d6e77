package dev.rangefence.cache.owner;

import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.RestorableStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * What the controllers told this server that they had recorded (H10). While it had no lease, they
 * and the database may both have gone back, and other commits may have taken the lost ones' counts.
 * So it asks the database about what it remembers. One loop only.
 */
final class Testimony {
  private final RestorableStore store;
  private final Runnable onLoss;

  /** By instance, the levels from leases that have ended. */
  private final SequencedMap<Long, CommitLevel> unheard = new LinkedHashMap<>();

  private Gate gate;
  private long instance;
  private CommitLevel recorded = CommitLevel.NONE;
  private boolean asking;

  Testimony(RestorableStore store, Runnable onLoss) {
    this.store = store;
    this.gate = store.gate();
    this.onLoss = onLoss;
  }

  CommitLevel recorded() {
    forgetFormerCluster();
    return recorded;
  }

  void onRecorded(CommitLevel level) {
    recorded = recorded.max(level);
  }

  /** Within one lease, no instance is admitted without this server's report (H2). */
  void onNewLease() {
    if (!recorded().equals(CommitLevel.NONE)) {
      unheard.put(instance, recorded);
    }
  }

  /** Call it at each open ruling, and from time to time while that stands. */
  void whileAdmitted(long admitted) {
    if (admitted != instance) {
      instance = admitted;
      recorded = CommitLevel.NONE;
    }
    Map.Entry<Long, CommitLevel> oldest = unheard.firstEntry();
    if (oldest != null && oldest.getKey() != admitted && !asking) {
      asking = true;
      store
          .accountsFor(admitted, oldest.getValue())
          .whenComplete((accounted, failure) -> {
            asking = false;
            if (failure == null) {
              unheard.remove(oldest.getKey());
              if (!accounted) {
                onLoss.run();
              }
            }
          });
    }
  }

  /** The admitted instance has just been seen. A ruling alone may be an old copy's. */
  void onInUse() {
    unheard.remove(instance);
  }

  /** A process gets a new gate when it follows another cluster (I3). */
  private void forgetFormerCluster() {
    if (!gate.equals(store.gate())) {
      gate = store.gate();
      recorded = CommitLevel.NONE;
      unheard.clear();
    }
  }
}
