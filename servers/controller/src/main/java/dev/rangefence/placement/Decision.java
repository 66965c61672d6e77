package dev.rangefence.placement;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.TabletRoute;
import java.util.List;

/** An entry of placement's log. */
sealed interface Decision {
  @Tag(0)
  record Enrol(String node, Address address) implements Decision {}

  @Tag(1)
  record SetDraining(String node, boolean draining) implements Decision {}

  @Tag(2)
  record Forget(String node) implements Decision {}

  /** Several at once, since a new cluster's groups must cover every position or none. */
  @Tag(3)
  record PutGroups(List<GroupPlan> groups) implements Decision {
    static PutGroups of(GroupPlan group) {
      return new PutGroups(List.of(group));
    }
  }

  @Tag(4)
  record EndGroup(int id) implements Decision {}

  @Tag(5)
  record Learn(List<TabletRoute> tablets) implements Decision {}

  /** Points that have risen, and witnesses that have come or gone. */
  @Tag(6)
  record Witnessed(List<GroupPoint> points, List<String> joined, List<String> left)
      implements Decision {
    static Witnessed of(GroupPoint point) {
      return new Witnessed(List.of(point), List.of(), List.of());
    }
  }

  @Tag(7)
  record NoteBackup(long instantMillis) implements Decision {}

  /** Ends every group whose id is below {@code nextGroup}, known or not, except {@code kept}. */
  @Tag(8)
  record KeepOnly(List<Integer> kept, int nextGroup) implements Decision {}
}
