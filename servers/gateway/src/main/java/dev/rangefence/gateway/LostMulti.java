package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new connection's writes back while they may be the rest of a {@code MULTI} that another
 * has lost. They go ahead once each of the caller's {@link Marks} has gone, or has shown by its
 * beats that its connection is still open. After that, the connection is never suspected again.
 */
final class LostMulti {
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final String WHY =
      "this client lost a connection inside MULTI, so this write may be a part of that"
          + " transaction: send it in a MULTI of its own, or in a minute";

  /** One beat may have been on its way when the connection broke. */
  private static final int BEATS = 2;

  private final LoopContext context;
  private final Caller caller;
  private boolean possible = true;
  private @Nullable Map<String, Long> beatsAtFirst;
  private long firstLookNanos;

  LostMulti(LoopContext context, Caller caller) {
    this.context = context;
    this.caller = caller;
  }

  /** The client has shown that it takes itself to be outside any transaction. */
  void ruleOut() {
    possible = false;
  }

  /** Starts {@code write} with the time that is left, or refuses it. */
  CompletableFuture<Resp> guard(
      Duration timeout, Function<Duration, CompletableFuture<Resp>> write) {
    if (!possible || !caller.isLibraryThatMayGoOn()) {
      return write.apply(timeout);
    }
    return look(context.clock().nanos() + timeout.toNanos(), write)
        .exceptionally(failure -> Failures.beforeStart(failure, true));
  }

  private CompletableFuture<Resp> look(
      long deadlineNanos, Function<Duration, CompletableFuture<Resp>> write) {
    return context
        .marks()
        .read(caller, Marks.Kind.MULTI, deadlineNanos)
        .thenCompose(marks -> {
          long nowNanos = context.clock().nanos();
          possible = anyStandsStill(marks, nowNanos);
          if (nowNanos - deadlineNanos >= 0) {
            return completedFuture(Failures.refused("the look for a lost MULTI took too long"));
          } else if (!possible) {
            return write.apply(Duration.ofNanos(deadlineNanos - nowNanos));
          } else if (nowNanos - firstLookNanos >= PATIENCE.toNanos()) {
            return completedFuture(Failures.refused(WHY));
          }
          return context.marks().pause().thenCompose(_ -> look(deadlineNanos, write));
        });
  }

  private boolean anyStandsStill(Map<String, Marks.Entry> marks, long nowNanos) {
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
    return !suspects.isEmpty();
  }
}
