package dev.rangefence.raft.fake;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.Witnesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** One node's disk, and the replicas of its current process. */
final class FakeNode implements Consensus {
  static final String OTHER_FILES = "_other";

  private final FakeRaft raft;
  final Set<String> stored = new TreeSet<>();
  private final Map<String, FakeReplica<?, ?>> open = new TreeMap<>();
  final Map<String, Witnesses> witnesses = new TreeMap<>();
  final Map<String, LogPoint> acknowledged = new TreeMap<>();
  final List<String> setAside = new ArrayList<>();
  Member self;

  FakeNode(FakeRaft raft, Member self) {
    this.raft = raft;
    this.self = self;
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public long spareBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public List<String> storedGroups() {
    return List.copyOf(stored);
  }

  @Override
  public <C, R> Replica<C, R> open(
      String group,
      List<Member> members,
      StateMachine<C, R> machine,
      Loop loop,
      Witnesses witnesses) {
    if (open.containsKey(group)) {
      throw new IllegalStateException("group " + group + " is open already");
    }
    FakeReplica<C, R> replica =
        new FakeReplica<>(raft.group(group), this, machine, loop, folder(group));
    this.witnesses.put(group, witnesses);
    stored.add(group);
    open.put(group, replica);
    raft.group(group).opened(replica, members);
    return replica;
  }

  @Override
  public CompletableFuture<Void> destroy(String group) {
    FakeReplica<?, ?> replica = open.remove(group);
    if (replica != null) {
      replica.close();
    }
    stored.remove(group);
    acknowledged.remove(group);
    try {
      Folders.delete(folder(group));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setAside(String group) {
    setAside.add(group);
    return destroy(group);
  }

  @Override
  public void close() {
    open.values().forEach(FakeReplica::crash);
    open.clear();
  }

  Path folder(String group) {
    return raft.root.resolve("nodes").resolve(self.name()).resolve(group);
  }
}
