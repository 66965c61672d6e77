package dev.rangefence.cache.keys.writes;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Timeouts;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's write, from its arrival to its reply. It may wait for a while, for its range or
 * behind other writes. If it is not at storage when its time is up or its client's deadline has
 * passed, it is refused, which is certain: a write that has had its reply is never sent.
 */
final class PendingWrite {
  /** Longer than a recall can take, and short enough for a refusal to beat clients' timeouts. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  private final Request.Write request;
  private final boolean byLoader;
  private final Presence client;
  private final long receivedNanos;
  private final Key anyKey;
  private final Consumer<Reply> onReply;
  private final Clock clock;
  private final Timeouts timeouts;
  private final Runnable onTimer;
  private final long arrivedNanos;
  private long deadlineNanos;
  private Timer timer;

  /** Takes the write out of the place where it waits. Null while it is at storage. */
  private @Nullable Runnable withdraw;

  private boolean replied;
  private int largestCommit = Integer.MAX_VALUE;

  PendingWrite(
      Request.Write request,
      boolean byLoader,
      Presence client,
      long receivedNanos,
      Consumer<Reply> onReply,
      Clock clock,
      Timeouts timeouts,
      Consumer<PendingWrite> onTimeUp,
      Runnable onStall) {
    this.request = request;
    this.byLoader = byLoader;
    this.client = client;
    this.receivedNanos = receivedNanos;
    this.anyKey = request.transaction().anyKey();
    this.onReply = onReply;
    this.clock = clock;
    this.arrivedNanos = clock.nanos();
    this.deadlineNanos = arrivedNanos + MAX_WAIT_NANOS;
    this.timeouts = timeouts;
    this.onTimer = () -> timeUp(onTimeUp, onStall);
    this.timer = timeouts.schedule(MAX_WAIT_NANOS, onTimer);
  }

  /** Work on its checks is no waiting, so its time starts again, up to its client's deadline. */
  void noteProgress() {
    if (!replied) {
      timer.cancel();
      deadlineNanos = clock.nanos() + MAX_WAIT_NANOS;
      timer = timeouts.schedule(MAX_WAIT_NANOS, onTimer);
    }
  }

  /** Whether it has waited for over three quarters of the time that its client gave it. */
  boolean hasSpentMostOfItsTime() {
    long nowNanos = clock.nanos();
    return request.deadline().nanos() - nowNanos < (nowNanos - arrivedNanos) / 3;
  }

  /** Whether a refusal would be its end. */
  boolean isLastTry() {
    return request.lastTry();
  }

  /** The time until its deadline if its client has so little that it must not queue, or else 0. */
  long hurryNanos() {
    long leftNanos = request.deadline().nanos() - clock.nanos();
    return request.lastTry() && leftNanos < MAX_WAIT_NANOS ? Math.max(1, leftNanos) : 0;
  }

  /** How long it can still wait, and then reach storage. */
  long nanosToSpare() {
    long nowNanos = clock.nanos();
    long leftNanos = Math.min(deadlineNanos - nowNanos, request.deadline().nanos() - nowNanos);
    return Math.max(0, leftNanos - MARGIN_NANOS);
  }

  private void timeUp(Consumer<PendingWrite> onTimeUp, Runnable onStall) {
    if (withdraw != null) {
      withdraw.run();
      onTimeUp.accept(this);
    } else {
      onStall.run();
    }
  }

  Transaction transaction() {
    return request.transaction();
  }

  boolean isByLoader() {
    return byLoader;
  }

  Presence client() {
    return client;
  }

  boolean answersRollCalls() {
    return request.presence() != null;
  }

  /** When it came off its link, before any wait for a pause or for room. */
  long receivedNanos() {
    return receivedNanos;
  }

  Key anyKey() {
    return anyKey;
  }

  long position() {
    return anyKey.position();
  }

  long routedEpoch() {
    return request.mapEpoch();
  }

  /** By the clock and not by the timer, which runs late in a process that was paused. */
  boolean isOverdue() {
    return clock.nanos() - deadlineNanos >= 0 || hasExpired();
  }

  /** C10: its client may have given up on it, and written again. */
  private boolean hasExpired() {
    return request.deadline().hasPassed(clock);
  }

  /** Notes how to take the write out of the place where it now waits, if its time runs out. */
  void waitAt(Runnable withdraw) {
    this.withdraw = withdraw;
  }

  /** How many writes its commit may stand for, itself included (C5). */
  int largestCommit() {
    return largestCommit;
  }

  void limitCommitTo(int writes) {
    largestCommit = writes;
  }

  void goToStorage() {
    Invariant.check(!replied, "a write that has had its reply is never sent");
    withdraw = null;
  }

  void reply(Reply reply) {
    Invariant.check(!replied, "a write gets one reply");
    replied = true;
    timer.cancel();
    onReply.accept(reply);
  }
}
