package dev.rangefence.client;

import static dev.rangefence.protocol.Condition.ALWAYS;
import static dev.rangefence.protocol.Condition.IF_PRESENT;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.Condition.IfVersion;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One write, from its start to its outcome.
 *
 * <p>It is either <em>unsent</em> or <em>in doubt</em>. Sending puts it in doubt, and only the
 * server's refusal of that very attempt makes it unsent again. It is sent only while unsent, so at
 * most one attempt can ever be applied (C8). If it ends with no answer, it is refused if unsent and
 * unknown if in doubt. It is never sent to a silent owner: it waits for the next one instead.
 */
final class PendingWrite extends Operation<WriteOutcome> {
  /** What all of a client's writes work with. */
  record Context(Router router, Retries retries, Counters counters, Consumer<Key> onOwnerOut) {}

  private final Context context;
  private final Key key;
  private final @Nullable Bytes value;
  private final Condition condition;
  private boolean inDoubt;
  private int refusals;

  PendingWrite(
      Context context, Key key, @Nullable Bytes value, Condition condition, long deadlineNanos) {
    super(deadlineNanos, BASE_WEIGHT_BYTES + (value == null ? 0L : value.length()));
    this.context = context;
    this.key = key;
    this.value = value;
    this.condition = condition;
  }

  @Override
  void start() {
    if (done()) {
      return;
    }
    Connection owner = context.router.owner(key);
    if (owner != null && owner.problem() == null) {
      owner.start(new Attempt(owner, context.router.epoch()));
    } else {
      context.router.awaitRoute(this, owner, this::start);
      if (owner != null) {
        context.onOwnerOut.accept(key);
      }
    }
  }

  @Override
  void fail(Failure failure) {
    finish(
        inDoubt
            ? new WriteOutcome.Unknown(failure.reason(), failure.detail())
            : new WriteOutcome.Refused(failure.reason(), failure.detail()));
  }

  private static dev.rangefence.protocol.Condition onWire(Condition condition) {
    if (condition instanceof Condition.IfVersion exactly) {
      return new IfVersion(exactly.version());
    }
    return condition instanceof Condition.IfPresent ? IF_PRESENT : ALWAYS;
  }

  private final class Attempt extends Call {
    private final Connection connection;
    private final long mapEpoch;

    Attempt(Connection connection, long mapEpoch) {
      this.connection = connection;
      this.mapEpoch = mapEpoch;
    }

    @Override
    Request send() {
      inDoubt = true;
      obstacle = null;
      return new Request.Write(mapEpoch, key, value, onWire(condition));
    }

    @Override
    boolean onReply(Reply reply) {
      if (reply instanceof Reply.Committed committed) {
        finish(new WriteOutcome.Committed(committed.version()));
      } else if (reply instanceof Reply.Conflict conflict) {
        finish(new WriteOutcome.Conflict(conflict.current()));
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
      inDoubt = false;
      obstacle = failure;
      switch (refused.why()) {
        case WRONG_OWNER -> {
          context.counters.redirects.increment();
          context.router.awaitMapAfter(mapEpoch, PendingWrite.this::start);
        }
        case OVERLOADED, UNAVAILABLE ->
            context.retries.backOff(refusals++, PendingWrite.this::start);
        case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR -> fail(failure);
      }
    }

    @Override
    void onSilence(Failure why) {
      obstacle = why;
    }

    @Override
    void onLost(Failure why) {
      if (inDoubt) {
        fail(why);
      } else {
        start();
      }
    }

    @Override
    boolean abandoned() {
      return done();
    }
  }
}
