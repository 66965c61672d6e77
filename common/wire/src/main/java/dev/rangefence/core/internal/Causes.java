package dev.rangefence.core.internal;

import java.util.concurrent.CompletionException;

/** A future wraps its failure for the stages that depend on it, but not for its own callbacks. */
public final class Causes {
  private Causes() {}

  /** Returns what really went wrong, whether or not a future has wrapped it. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
