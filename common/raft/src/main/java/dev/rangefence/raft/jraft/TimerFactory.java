package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Found by JRaft's service loader. Its own timers are wheels that wake a thousand times a second
 * each, whether or not anything is due. These sleep until something is.
 */
@SPI(priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  /** An election waits for the disk, and must not keep a leader from stepping down meanwhile. */
  private static final Timer ELECTIONS = new SharedTimer("raft-elections");

  private static final Timer STEP_DOWNS = new SharedTimer("raft-step-downs");
  private static final Scheduler ERRANDS = new BoundedScheduler();

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return ELECTIONS;
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return ELECTIONS;
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return STEP_DOWNS;
  }

  @Override
  public Timer getSnapshotTimer(boolean shared, String name) {
    return STEP_DOWNS;
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int threads, String name) {
    return ERRANDS;
  }

  /**
   * Runs heartbeats, retries and the end of a transfer, none of which is due more than an election
   * timeout ahead. JRaft works most of these delays out from two readings of the wall clock, so a
   * backward step between the two would stop a follower's heartbeats for the length of the step.
   */
  private static final class BoundedScheduler extends TimerManager {
    private static final long LONGEST_NANOS = RaftSettings.defaults().electionTimeout().toNanos();

    BoundedScheduler() {
      super(1, "raft-errands-");
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      return super.schedule(
          task, Math.min(unit.toNanos(delay), LONGEST_NANOS), TimeUnit.NANOSECONDS);
    }

    @Override
    public void shutdown() {
      // It serves the other nodes.
    }
  }

  private static final class SharedTimer implements Timer {
    private final ScheduledThreadPoolExecutor thread;

    SharedTimer(String name) {
      thread =
          new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name(name).factory());
      thread.setRemoveOnCancelPolicy(true);
    }

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      Future<?> run =
          thread.schedule(
              () -> {
                task.run(null); // JRaft's tasks never look at their handle.
                return null;
              },
              delay,
              unit);
      return new Handle(this, task, run);
    }

    /** Each node cancels its own timeouts, and the thread serves the others. */
    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record Handle(Timer timer, TimerTask task, Future<?> run) implements Timeout {
    @Override
    public boolean isExpired() {
      return run.isDone() && !run.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return run.isCancelled();
    }

    @Override
    public boolean cancel() {
      return run.cancel(false);
    }
  }
}
