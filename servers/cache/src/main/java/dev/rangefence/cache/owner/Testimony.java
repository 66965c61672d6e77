package dev.rangefence.cache.owner;

import dev.rangefence.store.history.CommitMark;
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

  /** By instance, the marks from leases that have ended. */
  private final SequencedMap<Long, CommitMark> unheard = new LinkedHashMap<>();

  private Gate gate;
  private long instance;
  private CommitMark recorded = CommitMark.NONE;
  private boolean asking;

  Testimony(RestorableStore store, Runnable onLoss) {
    this.store = store;
    this.gate = store.gate();
    this.onLoss = onLoss;
  }

  CommitMark recorded() {
    forgetFormerCluster();
    return recorded;
  }

  void onRecorded(CommitMark mark) {
    recorded = recorded.max(mark);
  }

  /** Within one lease, no instance is admitted without this server's report (H2). */
  void onNewLease() {
    if (!recorded().equals(CommitMark.NONE)) {
      unheard.put(instance, recorded);
    }
  }

  /** Call it at each open ruling, and from time to time while that stands. */
  void whileAdmitted(long admitted) {
    if (admitted != instance) {
      instance = admitted;
      recorded = CommitMark.NONE;
    }
    Map.Entry<Long, CommitMark> oldest = unheard.firstEntry();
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
      recorded = CommitMark.NONE;
      unheard.clear();
    }
  }
}
