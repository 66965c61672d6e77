package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.Waiting;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Looks again at a state that converges, such as leaders, health and metrics. */
public final class Eventually {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Eventually() {}

  /** Returns the first value that {@code look} finds. */
  public static <T> T present(String what, Supplier<Optional<T>> look) {
    AtomicReference<Optional<T>> found = new AtomicReference<>(Optional.empty());
    Waiting.until(PATIENCE, () -> found.updateAndGet(_ -> look.get()).isPresent());
    assertThat(found.get()).as(what).isPresent();
    return found.get().orElseThrow();
  }
}
