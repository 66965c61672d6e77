package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.Sampler.Samples;
import dev.rangefence.control.lease.LoadReport.Complaint;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Counts the work that came here because clients could not reach its owner (L8).
 *
 * <p>A bar affects every user's keys, so one user with prefixes must not bring it about. Such a
 * user's complaint weighs nothing unless another user complains of the same owner. It is still
 * reported, so that the leader dials that owner and sees for itself.
 */
final class Complaints {
  private static final int SAMPLES = 256;

  private final Sampler ofUnrestrictedUsers = new Sampler(SAMPLES);

  /** Apart, since a sampler spreads its whole weight over whichever positions it has kept. */
  private volatile Map<String, Sampler> byUser = new ConcurrentSkipListMap<>();

  /** For any thread. */
  void add(long position, int keys) {
    ofUnrestrictedUsers.add(position, keys);
  }

  /** For any thread. */
  void add(String user, long position, int keys) {
    byUser.computeIfAbsent(user, _ -> new Sampler(SAMPLES)).add(position, keys);
  }

  /** One complaint for each owner, of the {@code seconds} since the last call. */
  Collection<Complaint> take(float seconds, RangeMap map) {
    Collection<Sampler> users = byUser.values();
    byUser = new ConcurrentSkipListMap<>();
    Map<Long, Float> claimed = byOwner(ofUnrestrictedUsers.take(), map);
    Set<Long> believed = new HashSet<>(claimed.keySet());
    for (Sampler user : users) {
      byOwner(user.take(), map)
          .forEach((owner, keys) -> {
            if (claimed.containsKey(owner)) {
              believed.add(owner);
            }
            claimed.merge(owner, keys, Float::sum);
          });
    }
    return claimed.entrySet().stream()
        .map(it ->
            new Complaint(
                it.getKey(), believed.contains(it.getKey()) ? it.getValue() / seconds : 0))
        .toList();
  }

  private static Map<Long, Float> byOwner(Samples samples, RangeMap map) {
    Map<Long, Float> byOwner = new TreeMap<>();
    for (long position : samples.positions()) {
      CacheServer owner = map.ownerAt(position);
      if (owner != null) {
        byOwner.merge(
            owner.id(), (float) samples.operations() / samples.positions().length, Float::sum);
      }
    }
    return byOwner;
  }
}
