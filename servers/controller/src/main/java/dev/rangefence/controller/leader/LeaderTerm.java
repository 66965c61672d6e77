package dev.rangefence.controller.leader;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.state.Command;
import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * One unbroken period of leadership. Everything that the leader does to the log or on a timer goes
 * through here, and stops for good when the period ends. That keeps a decision of one leader term,
 * such as an expiry, out of a later one, before which another leader may have renewed the lease
 * (L3).
 */
public final class LeaderTerm {
  private static final Logger LOG = System.getLogger(LeaderTerm.class.getName());
  private static final Duration RESUBMIT_PAUSE = Duration.ofMillis(100);
  private static final Duration WATCH_PAUSE = Duration.ofMillis(500);
  private static final int STALLED_AFTER_WATCHES = 4;
  private static final Duration CONFIRM_PAUSE = Duration.ofMillis(10);

  private record Pending(Runnable leading, Runnable deposed) {}

  private final List<Pending> unconfirmed = new ArrayList<>();
  private final Replica<Command, Long> replica;
  private final Loop loop;
  private final List<Timer> timers = new ArrayList<>();
  private final Queue<Runnable> held = new ArrayDeque<>();
  private boolean holding;

  private boolean over;
  private int uncommitted;
  private int watchesWithoutCommit;

  public LeaderTerm(Replica<Command, Long> replica, Loop loop) {
    this.replica = replica;
    this.loop = loop;
    every(WATCH_PAUSE, this::watchCommits);
  }

  public long raftTerm() {
    return replica.status().term();
  }

  LeaseMessage.LogEntry applied() {
    LogPoint point = replica.point();
    return new LeaseMessage.LogEntry(point.term(), point.index());
  }

  public Loop loop() {
    return loop;
  }

  public long nanos() {
    return loop.clock().nanos();
  }

  /** Whether {@code period} has passed since {@code nanos}. */
  public boolean passed(Duration period, long sinceNanos) {
    return nanos() - sinceNanos >= period.toNanos();
  }

  public void every(Duration pause, Runnable task) {
    timers.add(loop.every(pause, task));
  }

  public Timer after(Duration delay, Runnable task) {
    return loop.schedule(delay, whileLeading(task));
  }

  /** Runs {@code task} after the loop's current work. */
  public void soon(Runnable task) {
    loop.execute(whileLeading(task));
  }

  /**
   * Submits until the command is applied. If the leader term ends first, the future never
   * completes.
   */
  public CompletableFuture<Long> commit(Command command) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    held.add(() -> {
      uncommitted++;
      submit(command, result);
    });
    setHolding(holding);
    return result;
  }

  /** While holding, commands are kept back, in order. */
  void setHolding(boolean hold) {
    holding = hold;
    while (!holding && !held.isEmpty()) {
      held.remove().run();
    }
  }

  private void submit(Command command, CompletableFuture<Long> result) {
    if (over) {
      return;
    }
    replica
        .submit(command)
        .thenAccept(outcome -> {
          if (outcome instanceof Outcome.Applied<Long>(Long value)) {
            uncommitted--;
            watchesWithoutCommit = 0;
            whileLeading(() -> result.complete(value)).run();
          } else {
            after(RESUBMIT_PAUSE, () -> submit(command, result));
          }
        });
  }

  /** Runs one of the two, once a majority has said whether this controller still leads (L2). */
  void confirm(Runnable leading, Runnable deposed) {
    replica.barrier().thenAccept(confirmed -> soon(confirmed ? leading : deposed));
  }

  /** Like {@link #confirm}, a little later, so that many renewals share one round of messages. */
  void confirmWithOthers(Runnable leading, Runnable deposed) {
    if (unconfirmed.isEmpty()) {
      after(CONFIRM_PAUSE, this::confirmAll);
    }
    unconfirmed.add(new Pending(leading, deposed));
  }

  private void confirmAll() {
    List<Pending> all = List.copyOf(unconfirmed);
    unconfirmed.clear();
    confirm(
        () -> all.forEach(pending -> pending.leading().run()),
        () -> all.forEach(pending -> pending.deposed().run()));
  }

  public List<Address> controllers() {
    return replica.membership().voters().stream().map(Member::address).toList();
  }

  /** Asks some other controller to take over. */
  public CompletableFuture<Boolean> abdicate(String why) {
    LOG.log(Level.INFO, "offering the lead to another controller, because " + why);
    return replica.handOver();
  }

  public void end() {
    over = true;
    timers.forEach(Timer::cancel);
  }

  /** A leader whose disk has stalled still passes barriers, but could never expire a lease. */
  private void watchCommits() {
    watchesWithoutCommit = uncommitted == 0 ? 0 : watchesWithoutCommit + 1;
    if (watchesWithoutCommit > STALLED_AFTER_WATCHES) {
      watchesWithoutCommit = 0;
      abdicate("this controller cannot commit");
    }
  }

  private Runnable whileLeading(Runnable task) {
    return () -> {
      if (!over) {
        task.run();
      }
    };
  }
}
