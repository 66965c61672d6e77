package dev.rangefence.client;

import dev.rangefence.core.Version;

/** The write's condition did not hold, and nothing changed. */
public final class ConflictException extends WriteException {
  private final Version current;

  ConflictException(Version current) {
    super(current.isAbsent() ? "the key has no value" : "the key has version " + current);
    this.current = current;
  }

  /** The key's version when the condition was checked. */
  public Version current() {
    return current;
  }
}
