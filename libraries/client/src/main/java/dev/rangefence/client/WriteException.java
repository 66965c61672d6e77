package dev.rangefence.client;

/** A write that is not known to have committed. The subclass says what is known of it. */
public abstract sealed class WriteException extends Exception
    permits ConflictException, RefusedException, UnknownOutcomeException {
  WriteException(String message) {
    super(message);
  }
}
