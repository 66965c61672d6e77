package dev.rangefence.launcher;

import org.jspecify.annotations.Nullable;

/** Ends a command with a message for the user and one of the codes of {@link Exit}. */
public class CommandFailure extends RuntimeException {
  private final int exitCode;

  public CommandFailure(int exitCode, String message) {
    this(exitCode, message, null);
  }

  public CommandFailure(int exitCode, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.exitCode = exitCode;
  }

  int exitCode() {
    return exitCode;
  }
}
