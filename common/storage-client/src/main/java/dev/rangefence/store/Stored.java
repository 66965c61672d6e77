package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import org.jspecify.annotations.Nullable;

/** What a read found. A key that was deleted looks like one that was never written. */
public record Stored(Version version, @Nullable Bytes value) {
  public static final Stored ABSENT = new Stored(Version.ABSENT, null);

  public Stored {
    if (version.isAbsent() != (value == null)) {
      throw new IllegalArgumentException("a value and a version go together");
    }
  }

  public int valueBytes() {
    return value == null ? 0 : value.length();
  }
}
