package dev.rangefence.core.codec;

/** The bytes are not a valid encoding of the type that was expected. */
public sealed class MalformedException extends RuntimeException permits UnknownCaseException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
