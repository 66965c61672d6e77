package dev.rangefence.storage.engine;

/** A read through {@link Engine#memoryView} would have had to wait for the disk. */
public final class NotInMemoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotInMemoryException() {
    super(null, null, false, false);
  }
}
