package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's first transaction, which may rest on a {@code WATCH} that another has lost.
 *
 * <p>It takes on the watches in all of the caller's {@link Marks} that could be its own. While they
 * hold, its outcome is right whoever made them. If one is broken, it waits for that mark to go,
 * which shows that it was another's. Otherwise it fails, since null would claim a change.
 *
 * <p>The mark of an open connection counts too, since a gateway may not have heard of its break.
 * One that is made after this connection has opened does not: its client had no reply before then.
 * So connections that look for marks before they make their own never wait for each other.
 */
final class LostWatches {
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final String WHY =
      "a WATCH that this client left open on another connection is broken, and may be this"
          + " transaction's: repeat it on this connection, and always end a WATCH";

  private final Conversation from;
  private final LoopContext context;
  private final Caller caller;
  private final long scope;
  private final long roughScope;
  private final Watches own;
  private final boolean writes;
  private final Predicate<Key> concerns;
  private final BiFunction<Watches, Duration, CompletableFuture<Resp>> transaction;
  private final long startNanos;
  private final long deadlineNanos;
  private @Nullable Set<String> suspects;

  /**
   * Takes the commands of the transaction, and a way to run them with some watches.
   *
   * @param suspects the ids of the marks that this connection has found before, if it has looked
   */
  LostWatches(
      Conversation from,
      @Nullable Set<String> suspects,
      Watches own,
      List<DataCommand> commands,
      Duration timeout,
      BiFunction<Watches, Duration, CompletableFuture<Resp>> transaction) {
    this.from = from;
    this.context = from.shard();
    this.caller = from.caller();
    this.scope = from.transaction().scope();
    this.roughScope = from.transaction().roughScope();
    this.suspects = suspects;
    this.own = own;
    this.writes = from.transaction().writes();
    this.transaction = transaction;
    this.startNanos = context.clock().nanos();
    this.deadlineNanos = startNanos + timeout.toNanos();
    Set<Long> positions = new HashSet<>(own.positions());
    commands.stream()
        .flatMap(command -> command.keys().stream())
        .forEach(key -> positions.add(key.position()));
    // One that writes can have watched only its own tag.
    boolean anyTag = !writes && caller.isLibraryThatMayGoOn();
    this.concerns = key -> anyTag || positions.contains(key.position());
  }

  CompletableFuture<Resp> start() {
    return attempt().exceptionally(failure -> Failures.beforeStart(failure, writes));
  }

  private CompletableFuture<Resp> attempt() {
    if (suspects != null && suspects.isEmpty()) {
      return runWith(Map.of());
    }
    return context.marks().read(caller, Marks.Kind.WATCH, deadlineNanos).thenCompose(this::runWith);
  }

  private CompletableFuture<Resp> runWith(Map<String, Marks.Entry> marks) {
    Set<String> ids = new HashSet<>(suspects == null ? marks.keySet() : suspects);
    ids.retainAll(marks.keySet());
    suspects = ids;
    Watches lost = Watches.NONE;
    for (Marks.Entry mark : marks.values()) {
      Watches more = ids.contains(mark.id()) ? takenOnFrom(mark) : lost;
      if (!more.agreeWith(lost)) {
        return tryAgain();
      }
      lost = lost.plus(more);
    }
    Watches all = own.plus(lost);
    if (all.keys().size() > Limits.MAX_BATCH_KEYS
        || all.prefixes().size() > Limits.MAX_BATCH_PREFIXES) {
      return tryAgain();
    }
    CompletableFuture<Resp> reply = transaction.apply(all, timeLeft());
    return lost.isEmpty()
        ? reply
        : reply.thenCompose(
            it -> Execution.isStoppedByAWatch(it) ? tryAgain() : completedFuture(it));
  }

  /** A failed transaction that is sent again watches nothing that it did not watch at first. */
  private Watches takenOnFrom(Marks.Entry mark) {
    boolean whateverItWatches = isOf(mark, roughScope);
    if (!whateverItWatches && !isOf(mark, scope)) {
      return Watches.NONE;
    }
    Watches marked = Watches.decode(mark.content());
    return whateverItWatches || marked.covers(own) ? marked.beyond(own, concerns) : Watches.NONE;
  }

  private boolean isOf(Marks.Entry mark, long commands) {
    return mark.concerns(commands)
        || (from.transaction().isPipelined() && mark.concerns(Trail.forPipelinesOnly(commands)));
  }

  /** If a watch of its own is broken, null is true whatever the marks say. */
  private CompletableFuture<Resp> tryAgain() {
    if (own.isEmpty()) {
      return awaitMarks();
    }
    return new Execution(from, List.of(), own, timeLeft())
        .start()
        .thenCompose(it -> it instanceof Resp.NullArray ? completedFuture(it) : awaitMarks());
  }

  /** The broken watch may be that of its own first attempt, whose commit broke it. */
  private Resp failure() {
    if (!writes) {
      return Failures.unavailable(WHY);
    }
    return caller.mayResend()
        ? Failures.unknown(WHY + ", but read first: if it was resent, it may have been applied")
        : Failures.refused(WHY);
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - context.clock().nanos());
  }

  private CompletableFuture<Resp> awaitMarks() {
    long nowNanos = context.clock().nanos();
    if (nowNanos - startNanos >= PATIENCE.toNanos() || nowNanos - deadlineNanos >= 0) {
      return completedFuture(failure());
    }
    return context.marks().pause().thenCompose(_ -> attempt());
  }
}
