package dev.rangefence.simulation;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.ClusterMember;
import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.testkit.SimProcess;
import org.jspecify.annotations.Nullable;

/** One run of one cache server, and a look inside it that works even while it is paused. */
record SimCache(SimProcess process, ClusterMember member) {
  OwnerAgent ownership() {
    return member.life().agent();
  }

  Cache cache() {
    return member.life().cache();
  }

  /** Whether it would answer for {@code key} from memory, were it asked at this instant. */
  boolean owns(Key key) {
    Tenure tenure = ownership().tenureAt(key.position());
    return !process.crashed()
        && tenure != null
        && tenure.isUnbroken(key.position())
        && tenure.isLeasedAt(key.position());
  }

  /** The version that a hit would give at this instant, if there would be one. */
  @Nullable Version hit(Key key) {
    try (Hits hits = cache().shared().hits()) {
      Entry entry = process.crashed() ? null : hits.find(key);
      return entry != null && hits.leaseNanosLeft() > 0 ? entry.version() : null;
    }
  }
}
