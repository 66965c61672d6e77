package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new connection's writes back while they may be the rest of a {@code MULTI} that another
 * has lost. They go ahead once each of the caller's {@link Marks} has gone, or has shown by its
 * beats that its connection is still open. After that, the connection is never suspected again.
 * Marks that are made after its handshake are not those of an earlier connection, and do not count.
 */
final class LostMulti {
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final String WHY =
      "this client lost a connection inside MULTI, so this write may be a part of that transaction:"
          + " send it in a MULTI of its own, or in a minute. If it was resent, it may have been"
          + " applied";

  /** One beat may have been on its way when the connection broke. */
  private static final int BEATS = 2;

  private final LoopContext context;
  private final Caller caller;
  private boolean possible = true;
  private @Nullable Map<String, Long> beatsAtFirst;
  private long firstLookNanos;

  /** The ids of the marks that were there when the caller had just said who it is. */
  private record Older(String identity, Set<String> ids) {}

  private @Nullable Older older;

  /** A greeting, a login and a name. No reply waits for these looks, so they need a limit. */
  private int earlyLooksLeft = 3;

  LostMulti(LoopContext context, Caller caller) {
    this.context = context;
    this.caller = caller;
  }

  /** The client has shown that it takes itself to be outside any transaction. */
  void ruleOut() {
    possible = false;
  }

  /** Looks for marks in the background. If that fails, all that a write finds count. */
  void noticeIdentity() {
    if (possible && caller.isLibraryThatMayGoOn() && earlyLooksLeft > 0) {
      earlyLooksLeft--;
      String identity = caller.identity();
      Future<?> _ =
          context
              .marks()
              .read(caller, Marks.Kind.MULTI, context.clock().nanos() + PATIENCE.toNanos())
              .thenAccept(marks -> {
                if (identity.equals(caller.identity())) {
                  older = new Older(identity, Set.copyOf(marks.keySet()));
                }
              });
    }
  }

  /** Starts {@code write}, which is under the tag at this position, with the time that is left. */
  CompletableFuture<Resp> guard(
      long position, Duration timeout, Function<Duration, CompletableFuture<Resp>> write) {
    if (!possible || !caller.isLibraryThatMayGoOn()) {
      return write.apply(timeout);
    }
    Older known = older != null && older.identity.equals(caller.identity()) ? older : null;
    if (known != null && known.ids.isEmpty()) {
      possible = false;
      return write.apply(timeout);
    }
    Predicate<String> counts = id -> known == null || known.ids.contains(id);
    return look(counts, position, context.clock().nanos() + timeout.toNanos(), write)
        .exceptionally(failure -> Failures.beforeStart(failure, true));
  }

  private CompletableFuture<Resp> look(
      Predicate<String> counts,
      long position,
      long deadlineNanos,
      Function<Duration, CompletableFuture<Resp>> write) {
    return context
        .marks()
        .read(caller, Marks.Kind.MULTI, deadlineNanos)
        .thenCompose(marks -> {
          long nowNanos = context.clock().nanos();
          marks.keySet().removeIf(counts.negate());
          List<Marks.Entry> still = standingStill(marks, nowNanos);
          possible = !still.isEmpty();
          if (nowNanos - deadlineNanos >= 0) {
            return completedFuture(Failures.refused("the look for a lost MULTI took too long"));
          } else if (still.stream().noneMatch(mark -> mark.concerns(position))) {
            return write.apply(Duration.ofNanos(deadlineNanos - nowNanos));
          } else if (nowNanos - firstLookNanos >= PATIENCE.toNanos()) {
            return completedFuture(Failures.unknown(WHY));
          }
          return context
              .marks()
              .pause()
              .thenCompose(_ -> look(counts, position, deadlineNanos, write));
        });
  }

  private List<Marks.Entry> standingStill(Map<String, Marks.Entry> marks, long nowNanos) {
    Map<String, Long> suspects = beatsAtFirst;
    if (suspects == null) {
      suspects = new HashMap<>();
      for (Marks.Entry mark : marks.values()) {
        suspects.put(mark.id(), mark.beats());
      }
      beatsAtFirst = suspects;
      firstLookNanos = nowNanos;
    }
    suspects
        .entrySet()
        .removeIf(first -> {
          Marks.Entry now = marks.get(first.getKey());
          return now == null || now.beats() >= first.getValue() + BEATS;
        });
    return suspects.keySet().stream().map(marks::get).toList();
  }
}
