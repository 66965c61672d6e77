package dev.rangefence.raft.fake;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Witnesses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All the groups of a pretend cluster. Each has one log, which is never lost, and does at random
 * whatever the interface allows: see {@link FakeGroup}. Everything must run on one thread.
 *
 * <p>A replica whose loop is paused or dead is noticed after {@link #ELECTION_TIMEOUT}.
 */
public final class FakeRaft {
  public static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

  final Loop loop;
  final Path root;
  private final Map<String, FakeGroup> groups = new TreeMap<>();
  private final Map<String, FakeNode> nodes = new TreeMap<>();
  private final Set<String> isolated = new TreeSet<>();
  private long maxDelayNanos = Duration.ofMillis(2).toNanos();
  int snapshotEvery = Integer.MAX_VALUE;

  /**
   * @param loop stands for the network, so it must never be paused or stopped
   * @param root where machines and snapshots get their folders, on any file system
   */
  public FakeRaft(Loop loop, Path root) {
    this.loop = loop;
    this.root = root;
  }

  /** Commits, applies and barriers each take a random time of up to {@code delay}. */
  public FakeRaft withMaxDelay(Duration delay) {
    maxDelayNanos = delay.toNanos();
    return this;
  }

  /** Replicas that start or lag then catch up from a snapshot, taken every so many entries. */
  public FakeRaft withSnapshotEvery(int entries) {
    snapshotEvery = entries;
    return this;
  }

  /** Starts a node's process, with the disk that it had. Any earlier process of it crashes. */
  public Consensus start(Member self) {
    crash(self.name());
    FakeNode node = nodes.computeIfAbsent(self.name(), name -> new FakeNode(this, self));
    node.self = self;
    return node;
  }

  /** Kills a node. Its machines are closed, to free their files, and its futures never complete. */
  public void crash(String name) {
    FakeNode node = nodes.get(name);
    if (node != null) {
      node.close();
    }
  }

  /** Kills a node and empties its disk. */
  public void wipe(String name) {
    crash(name);
    FakeNode node = nodes.get(name);
    node.storedGroups().forEach(node::destroy);
    node.destroy(FakeNode.OTHER_FILES);
  }

  /** Wipes every node of some groups, whose logs are then gone until they are founded anew. */
  public void wipeWithTheirGroups(List<String> names) {
    names.forEach(name -> nodes.get(name).storedGroups().forEach(groups::remove));
    names.forEach(this::wipe);
  }

  /** Where a node may keep files of its own, until it is wiped. */
  public Path folderOf(String name) {
    return nodes.get(name).folder(FakeNode.OTHER_FILES);
  }

  /** Gives a node an empty replica, as a wiped node opens for a group that it was part of. */
  public void addBlankReplica(String name, String group) {
    nodes.get(name).stored.add(group);
  }

  /** Cuts a node off from its peers. Where it leads, it goes on believing so for a while. */
  public void isolate(String name) {
    isolated.add(name);
  }

  public void reconnect(String name) {
    isolated.remove(name);
  }

  /** What {@code node} opened {@code group} with. No replica here ever needs to ask them. */
  public Witnesses witnessesOf(String node, String group) {
    return nodes.get(node).witnesses.get(group);
  }

  /** The groups whose files have been set aside, once for each time and node. */
  public List<String> setAside() {
    return nodes.values().stream().flatMap(node -> node.setAside.stream()).toList();
  }

  public FakeGroup group(String name) {
    return groups.computeIfAbsent(name, key -> new FakeGroup(this, key));
  }

  boolean isIsolated(String name) {
    return isolated.contains(name);
  }

  void later(Runnable task) {
    loop.schedule(loop.random().nextLong(maxDelayNanos + 1), task);
  }

  /** Puts a folder beside the node's replicas, as an operator might. */
  public void leaveFolder(String node, String name) {
    nodes.get(node).stored.add(name);
  }
}
