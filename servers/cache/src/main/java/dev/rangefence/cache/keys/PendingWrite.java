package dev.rangefence.cache.keys;

import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One client's write, from its arrival to its reply. It may wait for a while, for its range or
 * behind other writes. If it is not at storage when its time is up, it is refused, which is
 * certain: a write that has had its reply is never sent.
 */
final class PendingWrite {
  /** Longer than a recall can take, and short enough for a refusal to beat clients' timeouts. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Request.Write request;
  private final Consumer<Reply> onReply;
  private final Loop loop;
  private final long deadlineNanos;
  private final Timer timer;
  private Set<PendingWrite> queue = new HashSet<>();
  private boolean atStorage;
  private boolean replied;

  PendingWrite(
      Request.Write request, Consumer<Reply> onReply, Loop loop, Consumer<PendingWrite> onTimeUp) {
    this.request = request;
    this.onReply = onReply;
    this.loop = loop;
    this.deadlineNanos = loop.clock().nanos() + MAX_WAIT_NANOS;
    this.timer = loop.schedule(MAX_WAIT_NANOS, () -> timeUp(onTimeUp));
  }

  private void timeUp(Consumer<PendingWrite> onTimeUp) {
    if (!atStorage) {
      onTimeUp.accept(this);
    }
  }

  Request.Write request() {
    return request;
  }

  boolean isConditional() {
    return !(request.condition() instanceof Condition.Always);
  }

  /** C7. */
  boolean allows(Version current) {
    return switch (request.condition()) {
      case Condition.Always _ -> true;
      case Condition.IfPresent _ -> !current.isAbsent();
      case Condition.IfVersion(Version expected) -> current.equals(expected);
    };
  }

  /** By the clock and not by the timer, which runs late in a process that was paused. */
  boolean isOverdue() {
    return loop.clock().nanos() - deadlineNanos >= 0;
  }

  /** Joins the end of {@code queue}, having been taken from any other. */
  void waitIn(Set<PendingWrite> queue) {
    this.queue = queue;
    queue.add(this);
  }

  void leaveQueue() {
    queue.remove(this);
  }

  void setAtStorage(boolean atStorage) {
    Invariant.check(!replied, "a write that has had its reply is never sent");
    this.atStorage = atStorage;
  }

  void reply(Reply reply) {
    Invariant.check(!replied, "a write gets one reply");
    replied = true;
    timer.cancel();
    onReply.accept(reply);
  }
}
