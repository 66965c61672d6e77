package dev.rangefence.storage.tablet;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.internal.Limits;
import org.jspecify.annotations.Nullable;

/** One record, or a tombstone if {@code value} is null. */
public record RecordCopy(
    Key key, Version version, @AtMost(Limits.MAX_VALUE_BYTES) @Nullable Bytes value) {
  int bytes() {
    return key.length() + (value == null ? 0 : value.length());
  }
}
