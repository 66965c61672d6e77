package dev.rangefence.postgres;

/** The database cannot be used as it is. The message says why, for the operator. */
public final class UnfitDatabaseException extends RuntimeException {
  UnfitDatabaseException(String message) {
    super(message);
  }
}
