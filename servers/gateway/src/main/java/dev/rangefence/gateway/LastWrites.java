package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The two ends of one connection, for libraries that send a write again when its reply is lost.
 *
 * <p>Nothing tells whether a reply arrived. So a connection's last writes go to {@link Resends}
 * when it ends. If a new connection begins with one of them, that runs only while its keys are as
 * the first attempt left them. Either reading of it is then harmless, and otherwise it gets {@code
 * UNKNOWN}.
 */
final class LastWrites {
  private static final int KEPT = 16;
  private static final String WHY =
      "the same write was among the last on a connection that has ended, and its keys may have"
          + " changed since, so it is not applied again: repeat it if it is a new one";

  /** The effect is null if it must not run again at all. */
  private record Done(long hash, @Nullable Effect effect) {}

  private final Resends resends;
  private final Caller caller;
  private final Deque<Done> recent = new ArrayDeque<>();

  /** The resends found in a pipeline, which may hold each several times. */
  private final Map<Long, Resends.Earlier> found = new HashMap<>();

  /** How many commands had arrived behind the first of those, and have yet to start. */
  private int restOfPipeline;

  private boolean endsWithAWrite;
  private boolean mayBeResending = true;
  private int following;
  private boolean broken;
  private long hash;
  private @Nullable Effect firstAttempt;

  LastWrites(Resends resends, Caller caller) {
    this.resends = resends;
    this.caller = caller;
  }

  /** Hears of each command's start, and how many have arrived behind it. */
  void expect(int behind) {
    following = behind;
    if (restOfPipeline == 0) {
      found.clear();
    } else {
      restOfPipeline--;
    }
    endsWithAWrite = false;
    firstAttempt = null;
  }

  /**
   * Hears that the command is a write.
   *
   * @param couldBeResent false if its form shows that the client has composed it anew
   * @throws BadCommand if it must not run
   */
  void begin(LongSupplier hashOfWrite, boolean couldBeResent) {
    hash = caller.mayResend() ? hashOfWrite.getAsLong() : 0;
    if (broken) {
      keep(null);
      return;
    }
    mayBeResending &= couldBeResent;
    Resends.Earlier earlier = found.isEmpty() ? null : found.get(hash);
    if (earlier == null) {
      earlier = resends.take(caller, caller.mayResend() ? () -> hash : hashOfWrite, this::counts);
    }
    mayBeResending &= earlier != null;
    if (caller.mayResend()) {
      remember(earlier);
    }
    firstAttempt = earlier == null ? null : earlier.effect();
    if (earlier != null && firstAttempt == null) {
      throw new BadCommand(Failures.unknown(Resends.WHY).text());
    }
  }

  /**
   * A write that changes nothing counts too, or a resend that begins with it would pass for new.
   */
  private void remember(Resends.@Nullable Earlier earlier) {
    if (recent.size() == KEPT) {
      recent.removeFirst();
    }
    recent.add(new Done(hash, Effect.NONE));
    endsWithAWrite = true;
    if (earlier != null) {
      restOfPipeline = found.isEmpty() ? following : restOfPipeline;
      found.put(hash, earlier);
    }
  }

  /** A library sends all that was unanswered first, and at once. */
  private boolean counts(Resends.End end) {
    return switch (end) {
      case UNANSWERED -> true;
      case LAST -> mayBeResending;
      case NEAR -> mayBeResending && following > 0;
    };
  }

  /** Runs the write that has begun, and which names these keys, with the watches that it needs. */
  CompletableFuture<Resp> run(List<Key> named, Function<Watches, CompletableFuture<Resp>> write) {
    Watches unchanged = firstAttempt == null ? Watches.NONE : firstAttempt.on(named);
    return write
        .apply(unchanged)
        .thenApply(reply -> {
          boolean watchBroke = reply instanceof Resp.NullArray;
          if (!unchanged.isEmpty() && (watchBroke || Failures.isFailure(reply))) {
            return Failures.unknown(WHY);
          } else if (watchBroke || Failures.isUnknown(reply)) {
            keep(null);
          }
          return reply;
        });
  }

  /** The error for the write that has begun, if it does not run. Its first attempt may have. */
  Resp.Problem turnDown(String why) {
    return firstAttempt == null ? Failures.refused(why) : Failures.unknown(why);
  }

  /** Takes the effect of the write that has begun. */
  void keep(@Nullable Effect effect) {
    if (caller.mayResend() && broken) {
      resends.note(caller, hash, Resends.End.UNANSWERED, effect);
    } else if (caller.mayResend()) {
      recent.removeLast();
      recent.add(new Done(hash, effect));
      found.computeIfPresent(
          hash, (_, it) -> new Resends.Earlier(it.endedNanos(), it.end(), effect));
    }
  }

  /**
   * The connection has ended, and not by {@code QUIT}.
   *
   * @param inDoubt false if its client is taken to have had every reply so far
   */
  void onBreak(boolean inDoubt) {
    broken = true;
    if (!inDoubt) {
      recent.clear();
    }
    while (!recent.isEmpty()) {
      Done done = recent.remove();
      Resends.End end = recent.isEmpty() && endsWithAWrite ? Resends.End.LAST : Resends.End.NEAR;
      resends.note(caller, done.hash, end, done.effect);
    }
  }
}
