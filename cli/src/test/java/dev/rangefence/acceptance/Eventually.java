package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.cluster.Waiting;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Looks again at a state that converges, such as leaders, health and metrics. */
public final class Eventually {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Eventually() {}

  /** Runs {@code check} until it passes. Only a failed assertion earns it another try. */
  public static void passes(ThrowingCallable check) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Waiting.until(
        PATIENCE,
        () -> !(failure.updateAndGet(_ -> catchThrowable(check)) instanceof AssertionError));
    if (failure.get() != null) {
      throw new AssertionError(failure.get());
    }
  }

  /** Returns the first value that {@code look} finds. */
  public static <T> T present(String what, Supplier<Optional<T>> look) {
    AtomicReference<Optional<T>> found = new AtomicReference<>(Optional.empty());
    Waiting.until(PATIENCE, () -> found.updateAndGet(_ -> look.get()).isPresent());
    assertThat(found.get()).as(what).isPresent();
    return found.get().orElseThrow();
  }
}
