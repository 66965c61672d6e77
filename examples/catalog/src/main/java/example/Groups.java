package example;

import static dev.rangefence.client.Condition.ifVersion;
import static example.Names.checked;

import dev.rangefence.client.Batch;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Who is in which group. A member is a user or another group, and the two share one set of names.
 *
 * <pre>
 * {MEMBER}/group/GROUP    the membership
 * {MEMBER}/left           the group that the member last left
 * {GROUP}/member/MEMBER   the index, which has every member, and may have some that are none
 * </pre>
 */
public final class Groups {
  private final RangefenceClient client;

  public Groups(RangefenceClient client) {
    this.client = client;
  }

  /** Whoever decides on a join reads this first. Each leave changes it. */
  public Version versionOf(String member) {
    return client.get(lastLeft(member)).version();
  }

  /**
   * Takes the {@link #versionOf version} that the decision rests on, and returns false if the
   * member has left some group since. So no delay or repeat of this call can undo a leave.
   */
  public boolean join(String member, String group, Version seen) throws WriteException {
    client.put(indexEntry(member, group), Bytes.EMPTY);
    return Catalog.commit(
        client,
        new Batch()
            .check(lastLeft(member), ifVersion(seen))
            .put(membership(member, group), Bytes.EMPTY));
  }

  /**
   * A join that wrote the index before this read it either is undone or meets a conflict. A later
   * one changes the entry's version, and so keeps it.
   */
  public void leave(String member, String group) throws WriteException {
    Key entry = indexEntry(member, group);
    Version indexed = client.get(entry).version();
    client.commit(
        new Batch().put(lastLeft(member), Bytes.utf8(group)).delete(membership(member, group)));
    Catalog.commit(client, new Batch().check(entry, ifVersion(indexed)).delete(entry));
  }

  /** A group's own members. The index names the candidates, and the memberships decide. */
  public List<String> membersOf(String group) {
    return client.snapshot(view -> {
      List<String> candidates = Names.in(view, List.of(indexOf(group)));
      candidates.forEach(member -> view.getAsync(membership(member, group))); // Side by side.
      return candidates.stream()
          .filter(member -> view.get(membership(member, group)).found())
          .toList();
    });
  }

  /** The groups that a member is in, directly or not. It takes one step for each level. */
  static Set<String> above(Snapshot view, String member) {
    Set<String> groups = new HashSet<>();
    List<String> level = List.of(checked(member));
    while (!level.isEmpty()) {
      level = Names.in(view, level.stream().map(Groups::groupsOf).toList());
      level.removeIf(group -> !groups.add(group));
    }
    return groups;
  }

  /** Takes a name that has been checked, as has any that was read back. */
  private static Prefix groupsOf(String member) {
    return Prefix.of("{" + member + "}/group/");
  }

  private static Key membership(String member, String group) {
    return Names.keyOf(groupsOf(checked(member)), group);
  }

  private static Prefix indexOf(String group) {
    return Prefix.of("{" + checked(group) + "}/member/");
  }

  private static Key indexEntry(String member, String group) {
    return Names.keyOf(indexOf(group), member);
  }

  private static Key lastLeft(String member) {
    return Key.of("{" + checked(member) + "}/left");
  }
}
