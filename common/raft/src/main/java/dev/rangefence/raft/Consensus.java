package dev.rangefence.raft;

import dev.rangefence.core.time.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One node's replicas, of any number of groups. Any thread may call it. */
public interface Consensus extends AutoCloseable {
  Member self();

  /** How much the disk can take before it counts as full. It is negative once it does. */
  long spareBytes();

  /** The groups that have a replica on this node's disk, open or not, in order of name. */
  List<String> storedGroups();

  /**
   * Starts this node's replica of {@code group}, and returns without waiting for disk or peers.
   *
   * <p>The same call serves a first start, a restart, and a return with a wiped or older disk: the
   * replica asks its peers which it is (G9). A new group comes to life once all of {@code members}
   * have opened it, each with the same list, and none of them has seen it before. After that the
   * log decides who is a member, and the list only says where to find peers. A node that is to
   * {@linkplain Replica#add join} a group, or that reopens a stored one, may pass an empty list.
   *
   * @param loop where {@code machine} is called and where the replica is to be used
   * @param witnesses whom the replica asks when its peers cannot vouch for it
   * @throws IllegalStateException if the group is open here already
   */
  <C, R> Replica<C, R> open(
      String group,
      List<Member> members,
      StateMachine<C, R> machine,
      Loop loop,
      Witnesses witnesses);

  /**
   * Closes this node's replica of {@code group}, if it is open, and deletes its data. Call it only
   * if {@link Replica#disposal} or an operator allows it. The node may join again afterwards.
   */
  CompletableFuture<Void> destroy(String group);

  /** Like {@link #destroy}, but the files stay on the disk until an operator deletes them. */
  CompletableFuture<Void> setAside(String group);

  /** Closes every replica and waits for that, so it must not be called on a replica's loop. */
  @Override
  void close();
}
