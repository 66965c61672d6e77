package dev.rangefence.core.internal;

import java.util.concurrent.CompletionException;

/** A future wraps its failure for the stages that depend on it, but not for its own callbacks. */
public final class Causes {
  private Causes() {}

  /** What a method handle threw, whose method declares no checked exception. Errors are thrown. */
  public static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return (RuntimeException) thrown;
  }

  /** Returns what really went wrong, whether or not a future has wrapped it. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
