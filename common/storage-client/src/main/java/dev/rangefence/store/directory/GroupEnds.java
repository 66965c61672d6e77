package dev.rangefence.store.directory;

import dev.rangefence.core.codec.Codec;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/** The ends that a storage node or placement's leader knows of. One thread only. */
public final class GroupEnds {
  private static final Codec<GroupEnd> CODEC = Codec.of(GroupEnd.class);

  private final Set<GroupEnd> ends = new LinkedHashSet<>();
  private final Set<Integer> groups = new HashSet<>();
  private long digest;

  /** Says whether any was new. */
  public boolean addAll(List<GroupEnd> more) {
    int before = ends.size();
    for (GroupEnd end : more) {
      if (ends.add(end)) {
        groups.add(end.group());
        CRC32C sum = new CRC32C();
        sum.update(CODEC.encode(end));
        digest += sum.getValue();
      }
    }
    return ends.size() > before;
  }

  public List<GroupEnd> all() {
    return List.copyOf(ends);
  }

  /** The same for two sets with the same ends, in any order. */
  public long digest() {
    return digest;
  }

  public boolean has(int group) {
    return groups.contains(group);
  }

  /** Whether the group has ended, and there is only a stand-in for its end. */
  public boolean haveOnlyAStandIn(int group) {
    return has(-group) && !has(group);
  }

  public boolean knowOf(int group) {
    return has(group) || has(-group);
  }

  /**
   * Whether a stand-in shows that the controllers may have gone back since this entry of theirs.
   */
  public boolean leapAfter(GroupPoint entry) {
    return ends.stream().anyMatch(end -> end.leapsAfter(entry));
  }

  /** Whether the point's group has ended with all that the point knows of. */
  public boolean cover(GroupPoint point) {
    return ends.stream().anyMatch(end -> end.covers(point));
  }
}
