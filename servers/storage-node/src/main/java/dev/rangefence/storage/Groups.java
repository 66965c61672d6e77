package dev.rangefence.storage;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Member;
import dev.rangefence.storage.group.Group;
import dev.rangefence.storage.group.GroupContext;
import dev.rangefence.storage.group.Outside;
import dev.rangefence.store.directory.PlacementMessage.Duties;
import dev.rangefence.store.directory.PlacementMessage.Duty;
import dev.rangefence.store.replicated.Lane;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The groups that have a replica on this node. Any thread may look; one loop makes changes. */
final class Groups {
  private static final Logger LOG = System.getLogger(Groups.class.getName());

  private final GroupContext context;
  private final Outside outside;
  private final List<Loop> loops;
  private final Map<Integer, Group> open = new ConcurrentSkipListMap<>();
  private final Set<Integer> deleting = ConcurrentHashMap.newKeySet();

  /** Opens what the disk holds, so that a restart needs no controller. */
  Groups(GroupContext context, Outside outside, List<Loop> loops) {
    this.outside = outside;
    this.context = context;
    this.loops = loops;
    for (String name : context.consensus().storedGroups()) {
      Group.idOf(name)
          .ifPresentOrElse(
              id -> hold(id, List.of()),
              () -> LOG.log(Level.WARNING, "ignoring the folder {0}, which is no replica", name));
    }
  }

  @Nullable Group get(int id) {
    return open.get(id);
  }

  Collection<Group> all() {
    return open.values();
  }

  void fulfil(Duties duties) {
    for (Duty duty : duties.hold()) {
      hold(
          duty.group(),
          duty.peers().stream().map(peer -> new Member(peer.name(), peer.address())).toList());
    }
    for (int id : duties.delete()) {
      Group group = open.get(id);
      if (group != null && group.mayBeDeleted()) {
        open.remove(id);
        LOG.log(Level.INFO, "deleting the replica of {0}", Group.nameOf(id));
        deleting.add(id);
        group.destroy().whenComplete((_, _) -> deleting.remove(id));
      }
    }
  }

  private void hold(int id, List<Member> peers) {
    Group held = open.get(id);
    if (held != null) {
      held.locate(peers);
    } else if (!deleting.contains(id)) {
      LOG.log(Level.INFO, "opening a replica of {0}", Group.nameOf(id));
      open.put(id, new Group(id, peers, loopOfLane(Lane.numberOf(id)), context, outside));
    }
  }

  Loop loopOfLane(int lane) {
    return loops.get(lane % loops.size());
  }
}
