package dev.rangefence.node;

import java.util.Optional;

/** One condition for a node to count as ready. Any thread may ask, and it must not block. */
@FunctionalInterface
public interface HealthCheck {
  /** What is wrong, in words for an operator, or nothing if all is well. */
  Optional<String> problem();
}
