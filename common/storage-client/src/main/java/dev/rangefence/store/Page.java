package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a scan. It may be empty; the scan is over when {@code next} is null. */
public record Page(List<Entry> entries, @Nullable Cursor next) {
  /** A page ends with the record that takes its keys and values to this size. */
  public static final int TARGET_BYTES = 1 << 20;

  public static final int MAX_ENTRIES = 1024;

  /** A key that has a value. */
  public record Entry(Key key, Version version, Bytes value) {}

  /** The size of its keys and values. */
  public long bytes() {
    return entries.stream().mapToLong(row -> row.key.length() + row.value.length()).sum();
  }
}
