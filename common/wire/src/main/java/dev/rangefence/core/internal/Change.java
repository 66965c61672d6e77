package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.AtMost;
import org.jspecify.annotations.Nullable;

/** Sets a key's value, or deletes the key if {@code value} is null. */
public record Change(Key key, @AtMost(Limits.MAX_VALUE_BYTES) @Nullable Bytes value) {
  /** The size of the key and the value. */
  public int bytes() {
    return key.length() + (value == null ? 0 : value.length());
  }
}
