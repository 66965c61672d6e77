package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan. It may be empty without being the last.
 *
 * @param resumeAfter where the next page starts, or null if this is the last
 */
public record Page(List<Item> items, @Nullable Key resumeAfter) {
  /** A key that has a value. */
  public record Item(Key key, Bytes value, Version version) {}
}
