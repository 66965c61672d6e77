package dev.rangefence.gateway;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Asks until the gateway has reached its cluster, whether or not anybody looks at its health. */
final class Joining {
  private final Supplier<CompletableFuture<Void>> attempt;
  private final Executor afterAPause;
  private volatile Optional<String> problem = Optional.of("it has not reached a cache server yet");

  Joining(Supplier<CompletableFuture<Void>> attempt, Executor afterAPause) {
    this.attempt = attempt;
    this.afterAPause = afterAPause;
  }

  void start() {
    var _ =
        attempt
            .get()
            .whenComplete((_, failure) -> {
              problem = Optional.ofNullable(failure).map(Failures::describe);
              if (failure != null) {
                afterAPause.execute(this::start);
              }
            });
  }

  /** For any thread. */
  Optional<String> problem() {
    return problem;
  }
}
