package dev.rangefence.gateway;

import dev.rangefence.core.time.Clock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a write or a transaction that its client sends again because the connection broke
 * before the reply came. Applied a second time, it would undo what others have written in between.
 * A write that is taken for a resend by mistake only gets an error. For any thread.
 */
final class Resends {
  static final String WHY =
      "the same write came on a connection that broke, so it is not applied again";

  /** How many of its last writes a connection keeps, however many others make. */
  static final int ALWAYS_KEPT = 16;

  static final int MAX_WRITES = 10_000;

  private record Write(String sender, long hash) {}

  /**
   * Where a write stood when its connection ended, which tells what comes behind its resend.
   *
   * @param least the fewest commands with which it counts as resent
   * @param most all that had followed it
   */
  record End(long least, long most) {
    static final End UNANSWERED = new End(-1, 0);

    boolean wasUnanswered() {
      return least < 0;
    }
  }

  /**
   * A write of a connection that has ended.
   *
   * @param effect null if it is not known to have committed
   */
  record Earlier(long endedNanos, End end, @Nullable Effect effect) {
    /** An equal write that did change something must stay guarded. */
    private Earlier then(Earlier later) {
      return new Earlier(
          later.endedNanos - endedNanos < 0 ? endedNanos : later.endedNanos,
          new End(Math.min(end.least, later.end.least), Math.max(end.most, later.end.most)),
          Effect.NONE.equals(later.effect) ? effect : later.effect);
    }
  }

  private final Clock clock;

  /** Oldest first. */
  private final SequencedMap<Write, Earlier> last = new LinkedHashMap<>();

  /**
   * Apart, so that one long pipeline does not push out the last writes of all other connections.
   */
  private final SequencedMap<Write, Earlier> further = new LinkedHashMap<>();

  /** For each of the gateway's latest writes, the log of the connection that made it. */
  private final Queue<ConcurrentNavigableMap<Long, ?>> logs = new ArrayDeque<>();

  private volatile boolean any;

  Resends(Clock clock) {
    this.clock = clock;
  }

  /** The hash of a run of commands, from that of those before the last. */
  static long hash(long before, Command last) {
    long all = before;
    for (byte[] word : last.words()) {
      all = all * Integer.MAX_VALUE + Arrays.hashCode(word);
    }
    return all;
  }

  long nanos() {
    return clock.nanos();
  }

  /** An open connection's log has grown by one, for which the oldest entry of all makes room. */
  synchronized void makeRoomFor(ConcurrentNavigableMap<Long, ?> log) {
    logs.add(log);
    if (logs.size() > MAX_WRITES) {
      ConcurrentNavigableMap<Long, ?> oldest = logs.remove();
      if (oldest.size() > ALWAYS_KEPT) {
        oldest.pollFirstEntry();
      }
    }
  }

  void noteUnanswered(Caller caller, long hash, @Nullable Effect effect) {
    note(caller.identity(), hash, new Earlier(clock.nanos(), End.UNANSWERED, effect), true);
  }

  synchronized void note(String sender, long hash, Earlier earlier, boolean amongTheLast) {
    Write write = new Write(sender, hash);
    Earlier before = find(write);
    boolean wasAmongTheLast = last.remove(write) != null;
    further.remove(write);
    (amongTheLast || wasAmongTheLast ? last : further)
        .put(write, before == null ? earlier : before.then(earlier));
    forgetOld();
  }

  /** How many commands a resend of this write would bring behind it. */
  long mostBehind(Caller caller, LongSupplier hash) {
    Earlier earlier = any ? find(new Write(caller.identity(), hash.getAsLong())) : null;
    return earlier == null ? 0 : earlier.end.most;
  }

  /** Finds each only once, since the client then gets an answer. */
  @Nullable Earlier take(Caller caller, LongSupplier hash, Predicate<End> counts) {
    return any ? take(new Write(caller.identity(), hash.getAsLong()), counts) : null;
  }

  private synchronized @Nullable Earlier take(Write write, Predicate<End> counts) {
    Earlier earlier = find(write);
    if (earlier == null || !counts.test(earlier.end)) {
      return null;
    }
    last.remove(write);
    further.remove(write);
    return earlier;
  }

  private synchronized @Nullable Earlier find(Write write) {
    forgetOld();
    Earlier earlier = last.getOrDefault(write, further.get(write));
    return earlier == null || isOld(earlier) ? null : earlier;
  }

  private boolean isOld(Earlier earlier) {
    return clock.nanos() - earlier.endedNanos > Caller.RECONNECT_TIME.toNanos();
  }

  private void forgetOld() {
    for (SequencedMap<Write, Earlier> writes : List.of(last, further)) {
      while (!writes.isEmpty()
          && (writes.size() > MAX_WRITES || isOld(writes.firstEntry().getValue()))) {
        writes.pollFirstEntry();
      }
    }
    any = !last.isEmpty() || !further.isEmpty();
  }
}
