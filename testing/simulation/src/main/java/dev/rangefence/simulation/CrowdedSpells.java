package dev.rangefence.simulation;

import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Makes keys crowded for seconds at a time, which a seed's few clients never would (R11). Servers
 * hear of it late, so owners, repeaters and clients often disagree.
 */
final class CrowdedSpells {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final SimCluster cluster;
  private final List<Key> keys;
  private final RandomGenerator random;
  private final Set<Key> crowded = new LinkedHashSet<>();

  private CrowdedSpells(SimCluster cluster, List<Key> keys) {
    this.cluster = cluster;
    this.keys = keys;
    this.random = cluster.world.random();
  }

  static void start(SimCluster cluster, List<Key> keys) {
    cluster.observer.loop().every(PAUSE, new CrowdedSpells(cluster, keys)::step);
  }

  private void step() {
    for (Key key : keys) {
      if (!crowded.contains(key) && random.nextInt(8) == 0) {
        crowded.add(key);
      } else if (random.nextInt(60) == 0) {
        crowded.remove(key);
      }
    }
    for (String name : cluster.caches) {
      SimCache cache = cluster.cache(name);
      crowded.stream()
          .filter(key -> cache.owns(key) && random.nextBoolean())
          .forEach(key -> cache.process().loop().execute(() -> report(cache, key)));
    }
  }

  static void report(SimCache cache, Key key) {
    long nowNanos = cache.process().clock().nanos();
    cache
        .cache()
        .shared()
        .leases()
        .crowds()
        .countRepeated(key.position(), key.hashCode(), 250, nowNanos);
  }
}
