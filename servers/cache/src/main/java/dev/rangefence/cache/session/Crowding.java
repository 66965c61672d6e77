package dev.rangefence.cache.session;

import dev.rangefence.cache.crowds.RepeatedKey;
import dev.rangefence.cache.crowds.Repeater;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.leases.Crowds;
import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.CrowdVerdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one link's client right about which keys are crowded (R11). On the link's loop. */
final class Crowding {
  /** A verdict that is left out is given at the key's next read. */
  private static final int MAX_UNTOLD = 256;

  private final List<CrowdVerdict> untold = new ArrayList<>(0);
  static final boolean ON = System.getenv("TRIAL_OFF") == null;
  private final Link<CacheMessage> link;
  private final Shared shared;
  private final Crowds crowds;
  private final ReadLeaseHolder holder;
  private final Repeater repeater;

  Crowding(Link<CacheMessage> link, Shared shared, ReadLeaseHolder holder, Repeater repeater) {
    this.link = link;
    this.shared = shared;
    this.crowds = shared.leases().crowds();
    this.holder = holder;
    this.repeater = repeater;
  }

  /** Whether a client that does not know the key to be crowded should ask a repeater instead. */
  boolean sendsAway(int hash, long nowNanos) {
    return isCrowded(hash, nowNanos) && mayBeSentAway();
  }

  private boolean isCrowded(int hash, long nowNanos) {
    return hasSpareCores(nowNanos) && crowds.isCrowded(hash, nowNanos);
  }

  private boolean hasSpareCores(long nowNanos) {
    return !repeater.cores().areFull(nowNanos);
  }

  private boolean mayBeSentAway() {
    return ON && !holder.isRepeater()
        && link.peerVersion().isAtLeast(ClusterVersion.V0_5)
        && shared.ownership().clusterVersion().isAtLeast(ClusterVersion.V0_5)
        && shared.ownership().map().servers().size() > 1;
  }

  /** Takes a read of a key that the client does not take for crowded. */
  void onPlainRead(AskTable keys, int row, boolean counts, long nowNanos) {
    if (counts
        && hasSpareCores(nowNanos)
        && crowds.countRead(keys.hash(row), nowNanos)
        && mayBeSentAway()) {
      crowds.countSought(keys.position(row), keys.hash(row), holder, nowNanos);
    }
    if (sendsAway(keys.hash(row), nowNanos)) {
      tell(keys.hash(row), true);
    }
  }

  /**
   * Takes a read of a key that the client takes for crowded.
   *
   * @return null if this server owns the key, or has no room to repeat it
   */
  @Nullable RepeatedKey onCrowdsRead(AskTable keys, int row, long nowNanos) {
    int hash = keys.hash(row);
    if (shared.ownership().tenureAt(keys.position(row)) != null) {
      crowds.countRepeated(keys.position(row), hash, 1, nowNanos);
      disperseIf(!isCrowded(hash, nowNanos), hash);
      return null;
    }
    RepeatedKey repeated = repeater.admit(keys.copyKey(row));
    if (repeated != null) {
      repeated.countRead();
      shared.counters().add(Count.REPEATED_READS);
    }
    disperseIf(repeated == null || repeated.hasDispersed(), hash);
    return repeated;
  }

  private void disperseIf(boolean dispersed, int hash) {
    if (dispersed) {
      tell(hash, false);
    }
  }

  /** A large value takes its turn on the link to its owner, and no repeater keeps it. */
  void onLargeValue(int hash) {
    crowds.forget(hash);
  }

  /** Takes a sample of the reads that the client's copy answered. */
  void onCopyRead(Key key, int weight) {
    shared.samples().recordCopyRead(key, weight);
    long nowNanos = shared.clock().nanos();
    if (hasSpareCores(nowNanos)) {
      crowds.countLocal(key.position(), key.hashCode(), weight, nowNanos);
    }
  }

  /** The link is a repeater's, and that has answered so many reads since its last report. */
  void onReport(Key key, int reads) {
    long nowNanos = shared.clock().nanos();
    holder.becomeRepeater();
    if (reads > 0) {
      shared.samples().recordCopyRead(key, reads);
      crowds.countRepeated(key.position(), key.hashCode(), reads, nowNanos);
    }
    tell(key.hashCode(), isCrowded(key.hashCode(), nowNanos));
  }

  private void tell(int hash, boolean crowded) {
    if (untold.size() < MAX_UNTOLD) {
      untold.add(new CrowdVerdict(hash, crowded));
    }
  }

  /** For the next reply. */
  List<CrowdVerdict> takeVerdicts() {
    if (untold.isEmpty()) {
      return List.of();
    }
    List<CrowdVerdict> all = List.copyOf(untold);
    untold.clear();
    return all;
  }

  Repeater repeater() {
    return repeater;
  }
}
