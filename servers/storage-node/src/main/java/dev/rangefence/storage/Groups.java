package dev.rangefence.storage;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Disposal;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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

  /** For each replica that placement has not wanted here since the question was put. */
  private final Map<Integer, CompletableFuture<Disposal>> disposals = new TreeMap<>();

  private volatile @Nullable String dispute;
  private volatile Runnable onDisputeChange = () -> {};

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

  /**
   * The replica, unless the cluster's history is in dispute (G18). A halt of the controllers ends
   * only hits: a cache server without a lease reads on from storage.
   */
  @Nullable Group serving(int id) {
    return dispute == null ? open.get(id) : null;
  }

  Optional<String> dispute() {
    return Optional.ofNullable(dispute);
  }

  void setDispute(@Nullable String description) {
    boolean changes = (dispute == null) != (description == null);
    dispute = description;
    if (changes) {
      onDisputeChange.run();
    }
  }

  void watchDispute(Runnable onChange) {
    onDisputeChange = onChange;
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
    disposals.keySet().retainAll(duties.delete());
    for (int id : duties.delete()) {
      Group group = open.get(id);
      if (group != null) {
        release(id, group, duties.hold().stream().noneMatch(duty -> duty.group() == id));
      }
    }
  }

  /** The plan may have gone back in time, so its word alone deletes nothing (G17). */
  private void release(int id, Group group, boolean ended) {
    CompletableFuture<Disposal> answer = disposals.computeIfAbsent(id, _ -> group.disposal(ended));
    if (!answer.isDone()) {
      return;
    }
    disposals.remove(id);
    Disposal disposal = answer.exceptionally(_ -> Disposal.KEEP).join();
    if (disposal != Disposal.KEEP) {
      LOG.log(
          Level.INFO,
          "{0} the replica of {1}",
          disposal == Disposal.DELETE ? "deleting" : "setting aside",
          Group.nameOf(id));
      open.remove(id);
      deleting.add(id);
      group.dispose(disposal).whenComplete((_, _) -> deleting.remove(id));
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
