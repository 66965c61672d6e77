package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The write's condition did not hold, and nothing changed. */
public final class ConflictException extends WriteException {
  private final transient @Nullable Key key;
  private final Version current;

  ConflictException(Version current) {
    super(current.isAbsent() ? "the key has no value" : "the key has version " + current);
    this.key = null;
    this.current = current;
  }

  ConflictException(Key key, Version current) {
    super("the check of " + key + " did not hold");
    this.key = key;
    this.current = current;
  }

  /** For a batch, the key or prefix of a check that did not hold. Empty for any other write. */
  public Optional<Key> key() {
    return Optional.ofNullable(key);
  }

  /** The key's version when the condition was checked. */
  public Version current() {
    return current;
  }
}
