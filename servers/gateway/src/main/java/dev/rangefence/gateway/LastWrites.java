package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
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
 *
 * <p>A library that resends a write also resends what followed it, and waits for no reply. A
 * program that only repeats the write does wait. So such a first write is held until those commands
 * are here or {@link #WAIT} is over, and it does not matter into which pieces they fall.
 */
final class LastWrites {
  /** Long enough for TCP to send a lost packet again. */
  static final Duration WAIT = Duration.ofMillis(400);

  private static final String WHY =
      "the same write was among the last on a connection that has ended, and its keys may have"
          + " changed since, so it is not applied again: repeat it if it is a new one";

  /**
   * @param effect null if it must not run again at all
   * @param repeats the attempt for which it stands, if it was a resend and has changed nothing
   */
  private record Done(long hash, @Nullable Effect effect, Resends.@Nullable Earlier repeats) {}

  private final Resends resends;
  private final Caller caller;

  /** By the numbers of their commands. Other threads take the oldest away. */
  private final ConcurrentNavigableMap<Long, Done> recent = new ConcurrentSkipListMap<>();

  /** The same for writes inside a {@code MULTI}, which may come again without it. */
  private final ConcurrentNavigableMap<Long, Done> queued = new ConcurrentSkipListMap<>();

  /** The resends found in a pipeline, which may hold each several times. */
  private final Map<Long, Resends.Earlier> found = new HashMap<>();

  /** How many commands belong behind the first of those, and have yet to start. */
  private long restOfPipeline;

  private long started;
  private boolean hasWritten;
  private long awaited = -1;
  private boolean mayBeResending = true;
  private int following;
  private boolean stillArriving;
  private boolean broken;
  private long hash;
  private @Nullable Effect firstAttempt;

  LastWrites(Resends resends, Caller caller) {
    this.resends = resends;
    this.caller = caller;
  }

  boolean awaitsFirstWrite() {
    return !hasWritten && !broken && caller.mayResend();
  }

  /** How many commands would come behind the first write, which is next, if it were a resend. */
  long awaitedBehind(LongSupplier hashOfWrite, Command command) {
    if (awaited < 0) {
      awaited =
          Math.max(
              resends.mostBehind(caller, hashOfWrite),
              resends.mostBehind(caller, () -> hashAsQueued(command)));
    }
    return awaited;
  }

  /** Whether the next command is a first write that waits for what had once followed it. */
  boolean awaitsMore() {
    return awaited > 0;
  }

  private static long hashAsQueued(Command command) {
    return Resends.hash(1, command);
  }

  /**
   * Hears of each command's start.
   *
   * @param behind how many have arrived behind it
   * @param more whether more are on their way, as far as the gateway can tell
   */
  void expect(int behind, boolean more) {
    started++;
    following = behind;
    if (restOfPipeline > 0) {
      restOfPipeline--;
    } else if (!broken) {
      found.clear();
      stillArriving = more && behind < awaited;
    }
    awaited = -1;
    firstAttempt = null;
  }

  /** All that has arrived is answered, so a write that comes now may repeat one, as it was told. */
  void noticePause() {
    found.clear();
  }

  /** Hears that the command is a write inside a {@code MULTI}. */
  void noticeQueued(Command command) {
    if (caller.isLibraryThatMayGoOn() && !broken) {
      log(queued, new Done(hashAsQueued(command), null, null));
    }
  }

  /**
   * Hears that the command is a write.
   *
   * @param couldBeResent false if its form shows that the client has composed it anew
   * @throws BadCommand if it must not run
   */
  void begin(LongSupplier hashOfWrite, Command command, boolean couldBeResent) {
    hash = caller.mayResend() ? hashOfWrite.getAsLong() : 0;
    hasWritten = true;
    if (broken && !isGuarded(hash)) {
      keep(null);
      return;
    }
    mayBeResending &= couldBeResent;
    Resends.Earlier earlier = found.isEmpty() ? null : found.get(hash);
    if (earlier == null && stillArriving) {
      // Had its EXEC arrived, CutTransaction would have stopped it.
      earlier = resends.take(caller, () -> hashAsQueued(command), this::counts);
    }
    if (earlier == null) {
      earlier = resends.take(caller, caller.mayResend() ? () -> hash : hashOfWrite, this::counts);
    }
    mayBeResending &= earlier != null;
    if (caller.mayResend() && !broken) {
      remember(earlier);
    }
    firstAttempt = earlier == null ? null : earlier.effect();
    if (earlier != null && firstAttempt == null) {
      throw new BadCommand(Failures.unknown(Resends.WHY).text());
    }
  }

  /**
   * A write that changes nothing counts too, or a resend that begins with it would pass for new. A
   * resend stands for its first attempt until it commits, since its reply may be lost as well.
   */
  private void remember(Resends.@Nullable Earlier earlier) {
    log(recent, new Done(hash, earlier == null ? Effect.NONE : earlier.effect(), earlier));
    if (earlier != null) {
      if (found.isEmpty()) {
        restOfPipeline = stillArriving ? Math.max(following, earlier.end().most()) : following;
      }
      found.put(hash, earlier);
    }
  }

  private void log(ConcurrentNavigableMap<Long, Done> log, Done done) {
    log.put(started, done);
    resends.makeRoomFor(log);
  }

  private boolean counts(Resends.End end) {
    return end.wasUnanswered() || (mayBeResending && (stillArriving || following >= end.least()));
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
      resends.noteUnanswered(caller, hash, effect);
    } else if (caller.mayResend()) {
      recent.put(started, new Done(hash, effect, null));
      if (effect != null && found.containsKey(hash)) {
        resends.noteRepeated(caller, hash, effect);
      }
    }
    found.computeIfPresent(hash, (_, it) -> new Resends.Earlier(it.endedNanos(), it.end(), effect));
  }

  /**
   * Finds the resends among the writes that will still run though the input has ended, which may
   * have cut off what follows them. Call it before {@link #onBreak}, which makes others known too.
   */
  void onInputEnd(List<PendingWrite> pending) {
    for (PendingWrite write : pending) {
      Resends.Earlier earlier = found.getOrDefault(write.hash(), firstAttemptOf(write));
      if (earlier != null) {
        found.put(write.hash(), earlier);
      }
      mayBeResending &= earlier != null;
    }
  }

  private Resends.@Nullable Earlier firstAttemptOf(PendingWrite write) {
    Resends.Earlier inMulti = resends.peek(caller, hashAsQueued(write.command()));
    if (mayBeResending && inMulti != null && write.behind() < inMulti.end().most()) {
      return inMulti;
    }
    Resends.Earlier earlier = resends.peek(caller, write.hash());
    return earlier != null && (mayBeResending || earlier.end().wasUnanswered()) ? earlier : null;
  }

  /** It will still run, perhaps after its resend has arrived. A guarded one can do no harm then. */
  void noteUnstarted(long hashOfWrite) {
    if (!isGuarded(hashOfWrite)) {
      resends.noteUnanswered(caller, hashOfWrite, null);
    }
  }

  private boolean isGuarded(long hashOfWrite) {
    Resends.Earlier earlier = found.get(hashOfWrite);
    return earlier != null && !Effect.NONE.equals(earlier.effect());
  }

  /**
   * The connection has ended, and not by {@code QUIT}.
   *
   * @param inDoubt false if its client is taken to have had every reply so far
   */
  void onBreak(boolean inDoubt) {
    broken = true;
    if (inDoubt) {
      handOver(recent);
      handOver(queued);
    }
    recent.clear();
    queued.clear();
  }

  /**
   * Some libraries leave out the commands that their callers have given up, so for a last write one
   * that follows is enough. A repeated resend gets no new minute, or a job could fail for ever. The
   * next one will also bring what this one has not started.
   */
  private void handOver(ConcurrentNavigableMap<Long, Done> log) {
    long nowNanos = resends.nanos();
    int left = log.size();
    for (Map.Entry<Long, Done> entry : log.entrySet()) {
      Done done = entry.getValue();
      boolean amongTheLast = left-- <= Resends.ALWAYS_KEPT;
      long behind = started - entry.getKey();
      long least = amongTheLast && !caller.resendsAll() ? Math.min(behind, 1) : behind;
      Resends.End end = new Resends.End(least, behind + restOfPipeline);
      long endedNanos = done.repeats == null ? nowNanos : done.repeats.endedNanos();
      resends.note(
          caller, done.hash, new Resends.Earlier(endedNanos, end, done.effect), amongTheLast);
    }
  }
}
