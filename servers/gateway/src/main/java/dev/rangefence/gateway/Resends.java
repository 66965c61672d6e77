package dev.rangefence.gateway;

import dev.rangefence.core.time.Clock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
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

  /** Each connection has a {@link Caller} of its own. */
  private record Sent(Write write, Caller by) {}

  /** One write, which each of the connections that had made it may send again. */
  private static final class Known {
    private final Map<Caller, Earlier> byConnection = new LinkedHashMap<>();

    /** The connections that have had their answer, and may now repeat it. */
    private final Set<Caller> told = new HashSet<>();

    /** Of the latest attempt that may have changed something. */
    private @Nullable Effect effect = Effect.NONE;

    /** Nothing tells whose resend has come, so it is guarded as that of any. */
    private Earlier ofAll() {
      Earlier all = byConnection.values().stream().reduce(Earlier::then).orElseThrow();
      return new Earlier(all.endedNanos, all.end, effect);
    }
  }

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

  private final Map<Write, Known> writes = new HashMap<>();

  /** Oldest first. */
  private final SequencedSet<Sent> last = new LinkedHashSet<>();

  /**
   * Apart, so that one long pipeline does not push out the last writes of all other connections.
   */
  private final SequencedSet<Sent> further = new LinkedHashSet<>();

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
    note(caller, hash, new Earlier(clock.nanos(), End.UNANSWERED, effect), true);
  }

  synchronized void note(Caller caller, long hash, Earlier earlier, boolean amongTheLast) {
    forgetOld();
    Sent sent = new Sent(new Write(caller.identity(), hash), caller);
    Known known = writes.computeIfAbsent(sent.write, _ -> new Known());
    known.byConnection.merge(caller, earlier, Earlier::then);
    known.told.clear();
    if (!Effect.NONE.equals(earlier.effect)) {
      known.effect = earlier.effect;
    }
    boolean wasAmongTheLast = last.remove(sent);
    further.remove(sent);
    (amongTheLast || wasAmongTheLast ? last : further).add(sent);
    forgetOld();
  }

  /** One connection's resend has committed, which is no reason to stop those of the others. */
  synchronized void noteRepeated(Caller caller, long hash, Effect effect) {
    Known known = find(new Write(caller.identity(), hash));
    if (known != null && known.effect != null) {
      known.effect = effect;
    }
  }

  /** How many commands a resend of this write would bring behind it. */
  long mostBehind(Caller caller, LongSupplier hash) {
    Earlier earlier = any ? peek(caller, hash.getAsLong()) : null;
    return earlier == null ? 0 : earlier.end.most;
  }

  /** For a client that may get no answer, and so may come once more. */
  synchronized @Nullable Earlier peek(Caller caller, long hash) {
    Known known = find(new Write(caller.identity(), hash));
    return known == null || known.told.contains(caller) ? null : known.ofAll();
  }

  /** Finds it once for each connection that had made it, since the client then gets an answer. */
  @Nullable Earlier take(Caller caller, LongSupplier hash, Predicate<End> counts) {
    return any ? take(new Write(caller.identity(), hash.getAsLong()), caller, counts) : null;
  }

  private synchronized @Nullable Earlier take(Write write, Caller caller, Predicate<End> counts) {
    Known known = find(write);
    if (known == null || known.told.contains(caller)) {
      return null;
    }
    // Those that stay ask for no more commands than the one that goes.
    Caller fittest =
        known.byConnection.entrySet().stream()
            .filter(it -> counts.test(it.getValue().end))
            .max(Comparator.comparingLong(it -> it.getValue().end.least))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (fittest == null) {
      return null;
    }
    Earlier earlier = known.ofAll();
    known.told.add(caller);
    forget(new Sent(write, fittest));
    return earlier;
  }

  private @Nullable Known find(Write write) {
    forgetOld();
    Known known = writes.get(write);
    if (known != null) {
      for (Caller by : List.copyOf(known.byConnection.keySet())) {
        Sent sent = new Sent(write, by);
        if (isOld(sent)) {
          forget(sent);
        }
      }
    }
    return writes.get(write);
  }

  private boolean isOld(Sent sent) {
    Known known = writes.get(sent.write);
    Earlier earlier = known == null ? null : known.byConnection.get(sent.by);
    return earlier == null || clock.nanos() - earlier.endedNanos > Caller.RECONNECT_TIME.toNanos();
  }

  private void forget(Sent sent) {
    last.remove(sent);
    further.remove(sent);
    Known known = writes.get(sent.write);
    if (known != null) {
      known.byConnection.remove(sent.by);
      if (known.byConnection.isEmpty()) {
        writes.remove(sent.write);
      }
    }
  }

  private void forgetOld() {
    for (SequencedSet<Sent> sent : List.of(last, further)) {
      while (!sent.isEmpty() && (sent.size() > MAX_WRITES || isOld(sent.getFirst()))) {
        forget(sent.getFirst());
      }
    }
    any = !writes.isEmpty();
  }
}
