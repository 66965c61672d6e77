package dev.rangefence.cache.session;

import dev.rangefence.core.Key;
import java.util.HashMap;
import java.util.Map;

/**
 * The storage groups that have just refused a first attempt of one link. Its further first attempts
 * there are refused on the link's own loop, for the cost of a hit, and not by way of the key's.
 */
final class ShedGroups {
  private static final long MEMORY_NANOS = 20_000_000;

  private final ClientSession session;
  private final Map<Integer, Long> shedNanos = new HashMap<>();

  ShedGroups(ClientSession session) {
    this.session = session;
  }

  void add(Key key) {
    shedNanos.put(groupOf(key), session.shared().clock().nanos());
  }

  boolean has(Key key) {
    if (shedNanos.isEmpty()) {
      return false;
    }
    int group = groupOf(key);
    Long sinceNanos = shedNanos.get(group);
    if (sinceNanos != null && session.shared().clock().nanos() - sinceNanos < MEMORY_NANOS) {
      return true;
    }
    shedNanos.remove(group);
    return false;
  }

  private int groupOf(Key key) {
    return session.shards().storeOf(session.link().loop()).placeOf(key.position()).group();
  }
}
