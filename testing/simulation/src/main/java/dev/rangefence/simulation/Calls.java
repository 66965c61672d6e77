package dev.rangefence.simulation;

import static java.time.Duration.ofSeconds;

import dev.rangefence.client.UnknownOutcomeException;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes calls of one kind, and tells what became of those in a span of simulated time. */
final class Calls {
  /** The seconds from {@code first} until {@code last}, counted from {@code originNanos}. */
  record Span(long originNanos, int first, int last) {
    boolean has(long nanos) {
      double second = (nanos - originNanos) / 1e9;
      return second >= first && second < last;
    }
  }

  private record Ended(long beganNanos, long endedNanos, @Nullable Throwable failure) {
    boolean isDone() {
      return failure == null;
    }

    double millis() {
      return isDone() ? (endedNanos - beganNanos) / 1e6 : Double.POSITIVE_INFINITY;
    }
  }

  private final SimWorld world;
  private final Supplier<CompletableFuture<?>> call;
  private final List<Ended> ended = new ArrayList<>();

  Calls(SimWorld world, Supplier<CompletableFuture<?>> call) {
    this.world = world;
    this.call = call;
  }

  /** Schedules calls at a steady rate, from now on. */
  void offer(double perSecond, int seconds) {
    offerUntil((long) (1e9 / perSecond), world.nowNanos() + ofSeconds(seconds).toNanos());
  }

  private void offerUntil(long gapNanos, long endNanos) {
    if (world.nowNanos() < endNanos) {
      make(() -> {});
      world.after(gapNanos, () -> offerUntil(gapNanos, endNanos));
    }
  }

  /** Runs for some seconds with so many calls open, and returns how many succeed in one. */
  double capacity(int open) {
    long startNanos = world.nowNanos();
    keepOpen(open, 4);
    world.runFor(ofSeconds(10));
    return donePerSecond(new Span(startNanos, 2, 4));
  }

  /** From now on, starts a call whenever one of so many has ended. */
  void keepOpen(int open, int seconds) {
    for (int i = 0; i < open; i++) {
      repeatUntil(world.nowNanos() + ofSeconds(seconds).toNanos());
    }
  }

  private void repeatUntil(long endNanos) {
    if (world.nowNanos() < endNanos) {
      make(() -> world.after(0, () -> repeatUntil(endNanos)));
    }
  }

  private void make(Runnable then) {
    long beganNanos = world.nowNanos();
    call.get()
        .whenComplete((_, failure) -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          ended.add(new Ended(beganNanos, world.nowNanos(), cause));
          then.run();
        });
  }

  /** Of those that ended in the span. */
  double donePerSecond(Span span) {
    return (double) ended.stream().filter(it -> it.isDone() && span.has(it.endedNanos)).count()
        / (span.last - span.first);
  }

  /** Of those that began in the span, which must all have ended. */
  double percentDone(Span span) {
    List<Ended> begun = begunIn(span);
    return 100.0 * begun.stream().filter(Ended::isDone).count() / begun.size();
  }

  /** Of the same. A call that failed counts as endlessly slow. */
  double p99Millis(Span span) {
    return p99Millis(begunIn(span));
  }

  /** The same, of only those that succeeded. */
  double p99MillisOfDone(Span span) {
    return p99Millis(begunIn(span).stream().filter(Ended::isDone).toList());
  }

  private static double p99Millis(List<Ended> calls) {
    double[] millis = calls.stream().mapToDouble(Ended::millis).sorted().toArray();
    return millis[millis.length * 99 / 100];
  }

  long unknown() {
    return ended.stream().filter(it -> it.failure instanceof UnknownOutcomeException).count();
  }

  private List<Ended> begunIn(Span span) {
    return ended.stream().filter(it -> span.has(it.beganNanos)).toList();
  }
}
