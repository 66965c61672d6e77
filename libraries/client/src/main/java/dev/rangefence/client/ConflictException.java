package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The write's condition did not hold, and nothing changed. */
public final class ConflictException extends WriteException {
  // In forms that can be serialized, as an exception must be.
  private final byte @Nullable [] key;
  private final long current;

  ConflictException(Version current) {
    super("the key has " + describe(current));
    this.key = null;
    this.current = current.encode();
  }

  ConflictException(Key key, Version current) {
    super("the check of " + key + " did not hold: the key of that name has " + describe(current));
    this.key = key.bytes().toByteArray();
    this.current = current.encode();
  }

  private static String describe(Version current) {
    return (current.isAbsent() ? "no value, and version " : "version ") + current.encode();
  }

  /** For a batch, the key or prefix of a check that did not hold. Empty for any other write. */
  public Optional<Key> key() {
    return key == null ? Optional.empty() : Optional.of(Key.copyOf(key));
  }

  /** The key's version when the condition was checked. */
  public Version current() {
    return Version.decode(current);
  }
}
