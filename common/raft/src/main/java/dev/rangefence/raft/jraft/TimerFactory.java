package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Future;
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
