package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Where a JRaft node runs its small tasks, of which the commonest sends a new entry to a follower.
 * On the peer loop that costs one wake-up for all followers, where its pool costs one more for
 * each. JRaft insists on this type, whose own threads are never started.
 */
final class TaskExecutor extends ThreadPoolExecutor {
  private volatile Executor runner;

  TaskExecutor(Node node, Executor runner) {
    super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    this.runner = runner;
    ThreadPoolsFactory.registerThreadPool(node.getGroupId(), this);
  }

  /** A node that shuts down has tasks that block, so they must leave the loop first. */
  void moveTo(Executor other) {
    runner = other;
  }

  @Override
  public void execute(Runnable task) {
    runner.execute(task);
  }
}
