package dev.rangefence.client.writes;

import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Reason;
import dev.rangefence.client.UnknownOutcomeException;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.links.WriteLine;
import dev.rangefence.client.operations.Counters;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.operations.Ticker;
import dev.rangefence.client.routing.Detours;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.LoopFuture;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import java.util.Objects;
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
 * or waits for the next owner. Nor is it sent to a busy one with so little time left that its
 * outcome would likely be unknown.
 *
 * <p>Each attempt has a deadline, after which the owner does not send it to storage. A write in
 * doubt does not end before then. So by the time that its caller hears "unknown", it either holds
 * its keys' claim at the owner or will never be applied, and it can undo no later write (C10). The
 * deadline is kept near, so that a lost link does not hold the caller for long.
 */
public final class PendingWrite<T> extends Operation<T> {
  /** What all of a client's writes work with. */
  public record Context(
      Loop loop,
      Router router,
      Detours detours,
      Retries retries,
      AbandonedWrites abandoned,
      Closing closing,
      Counters counters,
      Consumer<Key> onOwnerOut) {}

  /** A heavier write asks for room first, or a crowd would send gigabytes only to be refused. */
  private static final int LARGE_BYTES = 1 << 20;

  /** A write that had to wait is sent only with so many times the usual answer's time left. */
  private static final int TIMES_THE_USUAL = 3;

  /** The least time that an attempt is given, if the write has it: an owner may hold it for 1 s. */
  private static final long ATTEMPT_NANOS = 1_500_000_000;

  /**
   * A refused write is not sent there again in the last fifth of its time, up to this much. A short
   * stall would then turn a certain refusal into an unknown outcome.
   */
  private static final long MAX_SLACK_NANOS = 400_000_000;

  /** The slowest that a value is taken to travel: 250 KB a second. */
  private static final long NANOS_PER_BYTE = 4000;

  /**
   * A slow refusal stretches only the time that a write gets for its size, and so many times at
   * most. A paused owner must not put off the "unknown" of a small write whose link is lost.
   */
  private static final int MAX_STRETCH = 25;

  /** In a lasting overload a write waits for a fifth of its time, and for this long at least. */
  private static final long SHORT_WAIT_NANOS = 2_000_000_000;

  private static final long MAX_STORAGE_NANOS = 500_000_000;

  /** The owner may have to list a checked prefix from storage, at a tenth of a second a page. */
  private static final long NANOS_PER_LISTED_KEY = 100_000;

  private static final Failure BEHIND_ABANDONED =
      new Failure(Reason.UNAVAILABLE, "an earlier write of its key has not been answered");

  private static final Failure CANCELLED = new Failure(Reason.INTERRUPTED, "it was cancelled");

  private final Context context;
  private final Key key;
  private final Transaction transaction;
  private final Function<BatchOutcome, T> toResult;
  private final long number;
  private final long maxAttemptNanos;

  /** Emptied at the end, so that a future that the caller keeps does not keep the values. */
  private final AtomicReference<LoopFuture.@Nullable Abandonment> onAbandoned =
      new AtomicReference<>();

  /** Whether its future, or a stage that is derived from it, has been cancelled. */
  private volatile boolean cancelled;

  private volatile boolean inDoubt;

  private int refusals;
  private long attemptNanos;

  /** While it is in doubt, the time until which the owner may take it up. */
  private long liveUntilNanos;

  /**
   * Where it has had to wait for room, and since when. Waiting for a new owner is another matter.
   */
  private @Nullable Address heldAt;

  private long heldSinceNanos;

  /** The server that has kept it waiting and then refused it, and the time that may take again. */
  private @Nullable Connection keptAt;

  private long neededNanos;

  public PendingWrite(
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
    this.attemptNanos = ATTEMPT_NANOS + NANOS_PER_BYTE * weightBytes;
    for (Transaction.PrefixCheck check : transaction.prefixChecks()) {
      attemptNanos += NANOS_PER_LISTED_KEY * check.expected().keys();
    }
    this.maxAttemptNanos = ATTEMPT_NANOS + MAX_STRETCH * (attemptNanos - ATTEMPT_NANOS);
    onAbandoned.set(this::abandon);
    future.whenAbandoned(onAbandoned);
  }

  private void abandon(boolean byCancel) {
    if (byCancel) {
      cancelled = true;
    }
    context.abandoned.add(this);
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

  private long nowNanos() {
    return context.loop.clock().nanos();
  }

  @Override
  public void start() {
    if (isCalledOff()) {
      return;
    }
    if (context.abandoned.holdUp(this)) {
      obstacle = BEHIND_ABANDONED;
      context.loop.schedule(Ticker.TICK_NANOS, this::start);
      return;
    }
    Connection owner = context.router.owner(key);
    Connection way = owner == null ? null : context.detours.wayTo(owner);
    if (way != null) {
      way.startWrite(new Attempt(way));
    } else {
      context.router.awaitRoute(this, owner, this::start);
      if (owner != null && owner.problem() != null) {
        context.onOwnerOut.accept(key);
      }
    }
  }

  /** Ends an unsent write that nobody wants any longer. */
  private boolean isCalledOff() {
    if (!done() && (cancelled || context.closing.hasBegun())) {
      fail(cancelled ? CANCELLED : Failure.CLOSED);
    }
    return done();
  }

  @Override
  public boolean mayStillLand() {
    return inDoubt;
  }

  /** An attempt that leaves after this look has expired, so its owner refuses it (C10). */
  @Override
  public void endFromOutside(Failure failure) {
    future.complete(toResult.apply(outcomeOf(failure, inDoubt)));
  }

  @Override
  public Throwable untold(Failure why) {
    return new UnknownOutcomeException(why.reason(), why.detail());
  }

  private static BatchOutcome outcomeOf(Failure failure, boolean doubtful) {
    return doubtful
        ? new BatchOutcome.Unknown(failure.reason(), failure.detail())
        : new BatchOutcome.Refused(failure.reason(), failure.detail());
  }

  @Override
  public void fail(Failure failure) {
    end(outcomeOf(failure, inDoubt));
  }

  private void end(BatchOutcome outcome) {
    if (!(outcome instanceof BatchOutcome.Unknown) || nowNanos() - liveUntilNanos >= 0) {
      onAbandoned.set(null); // Otherwise this ending abandons it too.
    }
    finish(toResult.apply(outcome));
    onAbandoned.set(null);
  }

  private final class Attempt extends WriteLine.Attempt {
    private final Connection connection;
    private final long mapEpoch = context.router.epoch();

    /** Whether it only asks for room, which puts nothing in doubt. */
    private final boolean asking;

    /** Whether another attempt takes over, as this one was refused or only asking. */
    private boolean replaced;

    private @Nullable ServerTime deadline;

    Attempt(Connection connection) {
      this(connection, weightBytes > LARGE_BYTES);
    }

    Attempt(Connection connection, boolean asking) {
      this.connection = connection;
      this.asking = asking;
    }

    @Override
    public long weightBytes() {
      return weightBytes;
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public long largeBytes() {
      return !asking && weightBytes > LARGE_BYTES ? weightBytes : 0;
    }

    @Override
    public long sendingNanos() {
      return asking ? 0 : NANOS_PER_BYTE * weightBytes;
    }

    @Override
    public void onHeld(long sinceNanos) {
      obstacle = Failure.of(connection.address(), Refusal.OVERLOADED);
      if (!connection.address().equals(heldAt)) {
        heldAt = connection.address();
        heldSinceNanos = sinceNanos;
        connection.writes().onHeld();
      }
    }

    @Override
    public void onTurn() {
      if (isCalledOff()) {
        return;
      }
      long nowNanos = nowNanos();
      long leftNanos = deadlineNanos - nowNanos;
      if (leftNanos <= 0) {
        timeOut();
      } else if (connection.address().equals(heldAt) && isTooLate(nowNanos, leftNanos)) {
        if (nowNanos - heldSinceNanos >= SHORT_WAIT_NANOS) {
          connection.writes().onGivenUp();
        }
        fail(Failure.of(connection.address(), Refusal.OVERLOADED));
      } else if (connection.equals(keptAt) && leftNanos < neededNanos) {
        fail(Objects.requireNonNull(obstacle));
      }
    }

    /** With a surplus behind it, a newer write can use its turn. */
    private boolean isTooLate(long nowNanos, long leftNanos) {
      WriteLine line = connection.writes();
      long waitedNanos = nowNanos - heldSinceNanos;
      if (line.isOverloadLasting() && waitedNanos >= Math.max(SHORT_WAIT_NANOS, leftNanos / 4)) {
        return true;
      }
      boolean doubtful =
          hasWaitedTooLong(heldSinceNanos, nowNanos)
              || leftNanos < TIMES_THE_USUAL * line.usualNanos();
      return doubtful
          && (leftNanos < (TIMES_THE_USUAL - 1) * line.usualNanos() || line.hasSurplus(this));
    }

    /**
     * A write that is out when its time ends has an unknown outcome. So a quarter of what the round
     * trip leaves of it, up to half a second, is kept for storage.
     */
    @Override
    public boolean takeDeadline() {
      long nowNanos = nowNanos();
      liveUntilNanos = nowNanos;
      if (asking) {
        return true;
      }
      long leftNanos = deadlineNanos - nowNanos;
      long travelNanos = Math.min(leftNanos, connection.roundTripNanos());
      long storageNanos = Math.min((leftNanos - travelNanos) / 4, MAX_STORAGE_NANOS);
      liveUntilNanos += Math.min(leftNanos - storageNanos, attemptNanos + travelNanos);
      context.closing.noteLiveUntil(liveUntilNanos);
      deadline = connection.serverClock().translate(liveUntilNanos, nowNanos);
      return deadline != null;
    }

    @Override
    public Request send() {
      if (asking) {
        return new Request.Reserve((int) weightBytes);
      }
      inDoubt = true;
      obstacle = null;
      return new Request.Write(
          mapEpoch,
          transaction,
          Objects.requireNonNull(deadline),
          deadlineNanos - sentNanos < 2 * ATTEMPT_NANOS,
          connection.serverClock().presence());
    }

    @Override
    public boolean onReply(Reply reply) {
      if (replaced || (asking && reply instanceof Reply.Pong)) {
        connection.writes().ended(this);
        if (!replaced) {
          replaced = true;
          connection.restartWrite(new Attempt(connection, false));
        }
        return true;
      }
      liveUntilNanos = repliedNanos;
      if (reply instanceof Reply.Refused refused && refused.why() == Refusal.OVERLOADED) {
        connection.writes().shed(this);
      } else {
        connection.writes().accepted(this, connection.wasStalled(repliedNanos));
      }
      if (reply instanceof Reply.Committed committed) {
        end(new BatchOutcome.Committed(committed.version(), committed.removed()));
      } else if (reply instanceof Reply.Conflict conflict) {
        end(new BatchOutcome.Conflict(conflict.key(), conflict.current()));
      } else if (reply instanceof Reply.Refused refused) {
        onRefused(refused);
      } else {
        String why = reply instanceof Reply.Unknown unknown ? unknown.reason() : "a strange reply";
        fail(new Failure(Reason.UNAVAILABLE, connection.address() + ": " + why));
      }
      return true;
    }

    private void onRefused(Reply.Refused refused) {
      Failure failure = Failure.of(connection.address(), refused.why()).causedBy(refused.cause());
      replaced = true; // First: a full heap may yet end the link, which must start no second retry.
      inDoubt = false;
      obstacle = failure;
      heldAt = refused.why() == Refusal.OVERLOADED ? heldAt : null;
      switch (refused.why()) {
        case WRONG_OWNER -> {
          context.counters.redirects.increment();
          context.router.awaitMapAfter(mapEpoch, PendingWrite.this::start);
        }
        case OVERLOADED -> {
          onHeld(sentNanos);
          Connection owner = context.router.owner(key);
          if (owner != null && owner.address().equals(connection.address())) {
            connection.restartWrite(new Attempt(connection));
          } else {
            start();
          }
        }
        case UNAVAILABLE -> {
          // The deadline may have passed because the server's clock has jumped.
          if (deadline != null) {
            connection.ping();
          }
          attemptNanos =
              Math.max(attemptNanos, Math.min(maxAttemptNanos, 2 * (repliedNanos - sentNanos)));
          context.router.askAnother(connection, position() + refusals);
          keptAt = connection;
          long slackNanos = Math.min(MAX_SLACK_NANOS, (deadlineNanos - sentNanos) / 5);
          neededNanos =
              Math.max(neededNanos, Math.max(slackNanos, (repliedNanos - sentNanos) * 3 / 2));
          context.retries.backOff(refusals++, PendingWrite.this::start);
        }
        case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR, UNSUPPORTED, LARGE, DAMAGED, CROWDED ->
            fail(failure);
      }
    }

    @Override
    public void onPurged() {
      connection.writes().ended(this);
    }

    @Override
    public void onSilence(Failure why) {
      if (!asking) {
        obstacle = why;
      } else if (!replaced) {
        replaced = true;
        start();
      }
    }

    @Override
    public void onLost(Failure why) {
      if (replaced) {
        return;
      }
      if (inDoubt) {
        obstacle = why;
        context.loop.schedule(Math.max(0, liveUntilNanos - nowNanos()), () -> fail(why));
      } else {
        start();
      }
    }

    @Override
    public boolean abandoned() {
      return replaced || done();
    }
  }
}
