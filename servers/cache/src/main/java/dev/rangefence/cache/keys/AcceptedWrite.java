package dev.rangefence.cache.keys;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Timeouts;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Reply.Behind.Fate;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's write, from its arrival to its reply. It may wait for a while, for its range or
 * behind other writes. If it is not at storage when its time is up, it is refused, which is
 * certain: a write that has had its reply is never sent. Its time is also up at its client's
 * deadline (C10). Once it is at storage, no deadline counts: a refusal would no longer be certain.
 */
final class AcceptedWrite {
  /** Longer than a recall can take, and short enough for a refusal to beat clients' timeouts. */
  static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SLOW_NANOS = 200_000_000;
  private static final int OVERHEAD_BYTES_PER_KEY = 1024;

  private final Request.Write request;
  private final long othersBytes;
  private final Key anyKey;
  private final Consumer<Reply> onReply;
  private final Clock clock;
  private final long deadlineNanos;
  private final long spareNanos;
  private Timer timer;
  private Timer slowness = Timer.NONE;

  /** Takes the write out of the place where it waits. Null while it is at storage. */
  private @Nullable Runnable withdraw;

  private boolean replied;

  /** Whether it waits in a {@link WriteQueue}, so that overload is why it may be late. */
  private boolean queued;

  AcceptedWrite(
      Request.Write request,
      long othersBytes,
      Consumer<Reply> onReply,
      Clock clock,
      Timeouts timeouts,
      Consumer<AcceptedWrite> onTimeUp,
      Runnable onStall) {
    this.request = request;
    this.othersBytes = othersBytes;
    this.anyKey = request.transaction().anyKey();
    this.onReply = onReply;
    this.clock = clock;
    this.deadlineNanos = clock.nanos() + MAX_WAIT_NANOS;
    Deadline clients = request.deadline();
    long leftNanos = clients == null ? MAX_WAIT_NANOS : clients.nanosLeft(clock);
    long waitNanos = Math.clamp(leftNanos, 0, MAX_WAIT_NANOS);
    this.spareNanos = leftNanos / 2;
    this.timer = timeouts.schedule(waitNanos, () -> timeUp(timeouts, onTimeUp, onStall));
  }

  private void timeUp(Timeouts timeouts, Consumer<AcceptedWrite> onTimeUp, Runnable onStall) {
    if (withdraw != null) {
      withdraw.run();
      onTimeUp.accept(this);
    } else {
      timer = timeouts.schedule(Math.max(0, deadlineNanos - clock.nanos()), onStall);
    }
  }

  /** The memory that a write takes while it is open. */
  static long bytesOf(Transaction transaction) {
    return (long) OVERHEAD_BYTES_PER_KEY * transaction.parts() + transaction.bytes();
  }

  long othersBytes() {
    return othersBytes;
  }

  /** A few large writes could otherwise fill the client's window, and none be refused. */
  void tellIfSlow(Timeouts timeouts, Store store) {
    slowness = timeouts.schedule(SLOW_NANOS, () -> tell(store, Fate.SLOW));
  }

  void tell(Store store, Fate fate) {
    if (hasDeadline()) {
      onReply.accept(behind(store, fate));
    }
  }

  Reply behind(Store store, Fate fate) {
    Store.Place place = store.placeOf(position());
    return new Reply.Behind(place.group(), place.tablet(), fate);
  }

  /** A client waits past the deadline for about half as long again as it gave the server. */
  long nanosToFinish() {
    Deadline clients = request.deadline();
    return clients == null ? Long.MAX_VALUE : clients.nanosLeft(clock) + spareNanos;
  }

  boolean hasDeadline() {
    return request.deadline() != null;
  }

  Transaction transaction() {
    return request.transaction();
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

  boolean hasExpired() {
    Deadline clients = request.deadline();
    return clients != null && clients.hasPassed(clock);
  }

  /** Notes how to take the write out of the place where it now waits, if its time runs out. */
  void waitAt(Runnable withdraw) {
    this.withdraw = withdraw;
    queued = false;
  }

  void noteQueued() {
    queued = true;
  }

  Refusal whyLate() {
    return queued ? Refusal.OVERLOADED : Refusal.UNAVAILABLE;
  }

  void goToStorage() {
    Invariant.check(!replied, "a write that has had its reply is never sent");
    withdraw = null;
    queued = false;
  }

  void reply(Reply reply) {
    Invariant.check(!replied, "a write gets one reply");
    replied = true;
    timer.cancel();
    slowness.cancel();
    onReply.accept(reply);
  }
}
