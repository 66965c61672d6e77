package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.FairShare;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One batch, from its start to its outcome. A write of one key is a batch too.
 *
 * <p>It is either <em>unsent</em> or <em>in doubt</em>. Sending puts it in doubt, and only the
 * server's refusal of that very attempt makes it unsent again. It is sent only while unsent, so at
 * most one attempt can ever be applied (C8). If it ends with no answer, it is refused if unsent and
 * unknown if in doubt. It is never sent to a silent owner: it takes a {@linkplain Detours detour},
 * or waits for the next owner.
 *
 * <p>Each attempt has a deadline, after which the owner does not send it to storage. A write in
 * doubt does not end before then. So by the time that its caller hears "unknown", it either holds
 * its keys' claim at the owner or will never be applied, and it can undo no later write (C10). The
 * deadline is kept near, so that a lost link does not hold the caller for long.
 */
final class PendingWrite<T> extends Operation<T> {
  /** What all of a client's writes work with. */
  record Context(
      Loop loop,
      Router router,
      Detours detours,
      Retries retries,
      AbandonedWrites abandoned,
      Counters counters,
      Consumer<Key> onOwnerOut) {}

  /** A heavier write asks for room first, or a crowd would send gigabytes only to be refused. */
  private static final int LARGE_BYTES = 1 << 20;

  /** The least time that an attempt is given, if the write has it: an owner may hold it for 1 s. */
  private static final long ATTEMPT_NANOS = 1_500_000_000;

  /** No write is sent in the last sixteenth of its timeout, or in this much if that is less. */
  private static final long MAX_MARGIN_NANOS = 250_000_000;

  /** The slowest that a value is taken to travel and to be stored: 4 MB a second. */
  private static final long NANOS_PER_BYTE = 250;

  private static final Failure QUEUED =
      new Failure(Reason.OVERLOADED, "it waited behind this client's other writes");
  private static final Failure NO_ROOM_YET =
      new Failure(Reason.OVERLOADED, "it waited for its owner to have room");
  private static final Failure BEHIND_ABANDONED =
      new Failure(Reason.UNAVAILABLE, "an earlier write of its key has not been answered");

  private final Context context;
  private final Key key;
  private final Transaction transaction;
  private final Function<BatchOutcome, T> toResult;
  private final long number;
  private final long timeoutNanos;

  /** Emptied at the end, so that a future that the caller keeps does not keep the values. */
  private final AtomicReference<@Nullable Runnable> onAbandoned = new AtomicReference<>();

  private boolean inDoubt;
  private int refusals;
  private long attemptNanos;

  /** While it is in doubt, the time until which the owner may take it up. */
  private long liveUntilNanos;

  PendingWrite(
      Context context,
      Transaction transaction,
      Function<BatchOutcome, T> toResult,
      long deadlineNanos) {
    super(deadlineNanos, (long) BASE_WEIGHT_BYTES * transaction.parts() + transaction.bytes());
    this.context = context;
    this.key = transaction.anyKey();
    this.transaction = transaction;
    this.toResult = toResult;
    this.number = context.abandoned.nextNumber();
    this.timeoutNanos = deadlineNanos - nowNanos();
    this.attemptNanos = ATTEMPT_NANOS + NANOS_PER_BYTE * weightBytes;
    onAbandoned.set(() -> context.abandoned.add(this));
    future.whenAbandoned(onAbandoned);
  }

  long number() {
    return number;
  }

  long position() {
    return key.position();
  }

  boolean mayYetBeTakenUp() {
    return !done() || (inDoubt && nowNanos() - liveUntilNanos < 0);
  }

  @Override
  void start() {
    if (done()) {
      return;
    }
    if (context.abandoned.holdUp(this)) {
      Window.leave(this);
      obstacle = BEHIND_ABANDONED;
      context.loop.schedule(Ticker.TICK_NANOS, this::start);
      return;
    }
    Connection direct = context.router.owner(key);
    Connection link = direct == null ? null : context.detours.wayTo(direct);
    if (link != null) {
      sendInTurn(link, !link.equals(direct));
    } else {
      Window.leave(this);
      context.router.awaitRoute(this, direct, this::start);
      if (direct != null && direct.problem() != null) {
        context.onOwnerOut.accept(key);
      }
    }
  }

  /** Its turn starts it again, since its owner or its lane may have changed by then. */
  private void sendInTurn(Connection link, boolean relayed) {
    WriteWindows.Lane lane = link.writeWindows().at(position());
    Window window = lane.window;
    if (window.hasAdmitted(this)) {
      Attempt attempt = new Attempt(link, lane, relayed, weightBytes > LARGE_BYTES);
      link.startWrite(attempt);
      attempt.noteIfPaced();
      return;
    }
    window.enter(this, this::start);
    OpenOperations open = owner;
    if (open != null && !window.hasAdmitted(this)) {
      noteQueued();
      // One queue must not take all of the client's memory for writes.
      while (!FairShare.allows(window.waitingBytes(), open.freeBytes())) {
        window.dropOldest();
      }
    }
  }

  private void noteQueued() {
    meetOverload(obstacle != null && obstacle.reason() == Reason.OVERLOADED ? obstacle : QUEUED);
  }

  @Override
  void fail(Failure failure) {
    end(
        inDoubt
            ? new BatchOutcome.Unknown(failure.reason(), failure.detail())
            : new BatchOutcome.Refused(failure.reason(), failure.detail()));
  }

  private void end(BatchOutcome outcome) {
    onAbandoned.set(null);
    finish(toResult.apply(outcome));
  }

  private long nowNanos() {
    return context.loop.clock().nanos();
  }

  private final class Attempt extends Call {
    private final Connection link;
    private final WriteWindows.Lane lane;
    private final boolean relayed;
    private final int timesPaced;
    private final long mapEpoch = context.router.epoch();

    /** Whether it only asks for room, which puts nothing in doubt. */
    private final boolean asking;

    /** Whether the write has gone on without it, which it does only while unsent. */
    private boolean dropped;

    /** Whether it stood in its owner's queue, where it could still have been refused in time. */
    private boolean surplus;

    private boolean answered;
    private @Nullable Deadline deadline;

    Attempt(Connection link, WriteWindows.Lane lane, boolean relayed, boolean asking) {
      this.link = link;
      this.lane = lane;
      this.relayed = relayed;
      this.asking = asking;
      this.timesPaced = link.timesPaced();
    }

    void noteIfPaced() {
      if (!inDoubt && link.timesPaced() != timesPaced) {
        noteQueued();
      }
    }

    @Override
    boolean isLarge() {
      return !asking && weightBytes > LARGE_BYTES;
    }

    @Override
    long pacedBytes() {
      return asking ? 0 : weightBytes;
    }

    /**
     * A write that is out when its time ends has an unknown outcome. So the owner gets three
     * quarters of what the round trip leaves of it, or half under overload. The rest is for
     * storage.
     */
    @Override
    boolean prepare() {
      long nowNanos = nowNanos();
      long leftNanos = deadlineNanos - nowNanos;
      noteIfPaced();
      if (leftNanos <= marginNanos()) {
        dropped = true;
        // In a task of its own, since the caller's code may begin another write.
        context.loop.execute(() -> timeOut("its time was up before it could be sent"));
        return false;
      }
      if (!link.keepsPaceWith(leftNanos)) {
        return false;
      }
      liveUntilNanos = nowNanos;
      if (asking || !link.takesDeadlines()) {
        return true;
      }
      long travelNanos = Math.min(leftNanos, link.pipeline().fastestReplyNanos());
      long ownersNanos = (leftNanos - travelNanos) / 4 * (metOverload ? 2 : 3);
      liveUntilNanos += travelNanos + Math.min(ownersNanos, attemptNanos);
      deadline = link.deadline(liveUntilNanos);
      if (deadline == null) {
        link.askTime();
      }
      return deadline != null;
    }

    /** Under overload answers are erratic, and a newer write can use the turn. */
    private long marginNanos() {
      if (!metOverload) {
        return Math.min(MAX_MARGIN_NANOS, timeoutNanos / 16);
      }
      long valueNanos = Math.min(timeoutNanos / 3, NANOS_PER_BYTE * weightBytes);
      valueNanos += asking ? timeoutNanos / 10 : 0; // Room that came too late would lie idle.
      return Math.max(
          timeoutNanos / 6 + valueNanos, Math.min(timeoutNanos / 4 * 3, 2 * lane.slowestNanos()));
    }

    @Override
    Request send() {
      if (asking) {
        obstacle = obstacle == null ? NO_ROOM_YET : obstacle;
        return new Request.Reserve((int) weightBytes);
      }
      inDoubt = true;
      obstacle = null;
      if (relayed) {
        context.counters.relayedWrites.increment();
      }
      return new Request.Write(mapEpoch, transaction, deadline);
    }

    @Override
    boolean onReply(Reply reply) {
      if (dropped) {
        return true;
      }
      if (reply instanceof Reply.Behind slow && slow.isInterim()) {
        onSlow(slow);
        return false;
      }
      answered = true;
      if (!surplus && !asking && !(reply instanceof Reply.Behind)) {
        lane.answered(this);
      }
      if (asking && reply instanceof Reply.Pong) {
        link.startWrite(new Attempt(link, lane, relayed, false));
      } else if (reply instanceof Reply.Committed committed) {
        onAnswer(new BatchOutcome.Committed(committed.version(), committed.removed()));
      } else if (reply instanceof Reply.Conflict conflict) {
        onAnswer(new BatchOutcome.Conflict(conflict.key(), conflict.current()));
      } else if (reply instanceof Reply.Behind behind) {
        Failure why = Failure.of(link.address(), Refusal.OVERLOADED);
        onOverload(link.writeWindows().noteBehind(behind), why.causedBy("storage is behind"));
      } else if (reply instanceof Reply.Refused refused) {
        onRefused(refused);
      } else {
        String why = reply instanceof Reply.Unknown unknown ? unknown.reason() : "a strange reply";
        fail(new Failure(Reason.UNAVAILABLE, link.address() + ": " + why));
      }
      return true;
    }

    private void onSlow(Reply.Behind slow) {
      if (slow.fate() == Reply.Behind.Fate.SURPLUS) {
        metOverload = true;
        surplus = true;
        lane.window.congested(PendingWrite.this);
      }
      if (!link.writeWindows().noteBehind(slow).equals(lane)) {
        Window.leave(PendingWrite.this);
      }
    }

    private void onAnswer(BatchOutcome outcome) {
      liveUntilNanos = repliedNanos;
      end(outcome);
    }

    private void onRefused(Reply.Refused refused) {
      Failure failure = Failure.of(link.address(), refused.why()).causedBy(refused.cause());
      inDoubt = false;
      obstacle = failure;
      switch (refused.why()) {
        case WRONG_OWNER -> {
          Window.leave(PendingWrite.this);
          context.counters.redirects.increment();
          context.router.awaitMapAfter(mapEpoch, PendingWrite.this::start);
        }
        case OVERLOADED -> onOverload(lane, failure);
        case UNAVAILABLE, EXPIRED -> {
          Window.leave(PendingWrite.this);
          attemptNanos = Math.max(attemptNanos, 2 * (repliedNanos - sentNanos));
          context.retries.backOff(refusals++, PendingWrite.this::start);
        }
        case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR, UNSUPPORTED, LARGE, DAMAGED -> fail(failure);
      }
    }

    /**
     * It keeps its permit through the pause. A window always lets one write through, so only the
     * pauses can slow a crowd of clients down further, whose resending would starve the server.
     */
    private void onOverload(WriteWindows.Lane congested, Failure why) {
      inDoubt = false;
      meetOverload(why);
      congested.window.turnedAway(PendingWrite.this);
      refusals += 2;
      context.retries.backOff(
          refusals,
          timeoutNanos / 12,
          () -> congested.window.enterAgain(PendingWrite.this, PendingWrite.this::start));
    }

    /** If the silence lasts, those that wait for its permit should look for another way. */
    @Override
    void onSilence(Failure why) {
      if (asking) {
        onLost(why);
        return;
      }
      obstacle = why;
      context.loop.schedule(
          Detours.PATIENCE_NANOS,
          () -> {
            if (!answered && !link.works()) {
              Window.leave(PendingWrite.this);
            }
          });
    }

    @Override
    void onLost(Failure why) {
      if (dropped) {
        return;
      }
      if (inDoubt) {
        obstacle = why;
        Window.leave(PendingWrite.this);
        context.loop.schedule(Math.max(0, liveUntilNanos - nowNanos()), () -> fail(why));
      } else {
        dropped = true;
        start();
      }
    }

    @Override
    boolean abandoned() {
      return dropped || done();
    }
  }
}
