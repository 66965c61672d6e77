package dev.rangefence.storage.tablet;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Compressible;
import dev.rangefence.core.internal.Compression;
import org.jspecify.annotations.Nullable;

/** One record, or a tombstone if {@code value} is null. */
public record RecordCopy(Key key, Version version, @Compressible @Nullable Bytes value) {
  RecordCopy expanded() {
    return value == null ? this : new RecordCopy(key, version, Compression.expand(value));
  }

  int bytes() {
    return key.length() + (value == null ? 0 : value.length());
  }
}
