package dev.rangefence.controller.leader;

import dev.rangefence.core.Interval;
import dev.rangefence.store.Store;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The storage groups that do not answer one cache server (L8). Its renewals name them in turn, so a
 * group that a whole turn has left out answers again.
 */
final class StorageTroubles {
  /** One such group. */
  static final class Trouble {
    final int group;
    long position;

    /** It has been named since the leader last probed it. */
    boolean fresh;

    boolean probing;
    int probesPassed;

    /** The fault seems to be the group's, and not this server's. */
    boolean excused;

    /** The server was barred for it, so nothing excuses it any more. */
    boolean proven;

    private Trouble(int group) {
      this.group = group;
    }
  }

  /** In the order in which they were last named. */
  private final SequencedMap<Integer, Trouble> byGroup = new LinkedHashMap<>();

  void onRenewal(@Nullable Long position, Store store) {
    if (position == null) {
      byGroup.clear();
      return;
    }
    int group = store.groupOf(position);
    while (byGroup.containsKey(group) && byGroup.firstEntry().getKey() != group) {
      byGroup.pollFirstEntry();
    }
    Trouble trouble = byGroup.computeIfAbsent(group, Trouble::new);
    trouble.position = position;
    trouble.fresh = true;
    byGroup.putLast(group, trouble);
  }

  Collection<Trouble> all() {
    return byGroup.values();
  }

  boolean isEmpty() {
    return byGroup.isEmpty();
  }

  /** Whether the server reaches all of storage that others can. */
  boolean areExcused() {
    return all().stream().allMatch(trouble -> trouble.excused && !trouble.proven);
  }

  /** Whether the server would leave a prefetch of {@code range} unanswered (L6). */
  boolean keepFrom(Interval range, Store store) {
    return isAt(range.first(), store) || isAt(range.last(), store);
  }

  boolean isAt(long position, Store store) {
    return !isEmpty() && byGroup.containsKey(store.groupOf(position));
  }
}
