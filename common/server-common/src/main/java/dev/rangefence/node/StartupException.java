package dev.rangefence.node;

/** A node cannot start as it is set up. The message alone tells the user what to change. */
public final class StartupException extends RuntimeException {
  public StartupException(String message) {
    super(message);
  }

  public StartupException(String message, Throwable cause) {
    super(message, cause);
  }
}
