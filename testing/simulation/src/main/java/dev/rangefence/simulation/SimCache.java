package dev.rangefence.simulation;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.ClusterMember;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.Store;
import dev.rangefence.testkit.SimProcess;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of one cache server, and a look inside it that works even while it is paused. */
record SimCache(SimProcess process, ClusterMember member) {
  static ClusterMember.Life startLife(
      SimProcess process,
      List<Address> controllers,
      CacheSettings settings,
      Store.Opener stores,
      @Nullable FrontedStore fronted,
      List<Loop> loops) {
    Store store = stores.open(process.loop());
    OwnerAgent agent =
        new OwnerAgent(
            process.name(),
            process.address(),
            "",
            controllers,
            process,
            process,
            process.loop(),
            store);
    Cache cache =
        Cache.start(
            settings,
            agent,
            stores,
            fronted,
            loops,
            process,
            process,
            new CompositeMeterRegistry());
    return new ClusterMember.Life(agent, cache);
  }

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
