package dev.rangefence.store;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to distinct keys at one position, which storage applies whole or not at all. Every key
 * gets the same version.
 */
public record Write(Version version, @AtMost(Limits.MAX_BATCH_KEYS) List<Change> changes) {
  private static final int OVERHEAD_BYTES = 256;

  public Write {
    changes = List.copyOf(changes);
    if (changes.size() != 1) {
      checkKeys(changes.stream().map(Change::key).toList());
    }
    if (bytesOf(changes) > Limits.MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "a write holds at most " + Limits.MAX_BATCH_BYTES + " bytes of keys and values");
    }
  }

  /** A write of one key, which it deletes if {@code value} is null. */
  public static Write of(Key key, Version version, @Nullable Bytes value) {
    return new Write(version, List.of(new Change(key, value)));
  }

  public boolean onlyDeletes() {
    for (Change change : changes) {
      if (change.value() != null) {
        return false;
      }
    }
    return true;
  }

  public long position() {
    return changes.getFirst().key().position();
  }

  /** What the write counts for in a queue: its bytes, and some for each key, however small. */
  public int cost() {
    return (int) bytesOf(changes) + OVERHEAD_BYTES * changes.size();
  }

  private static void checkKeys(List<Key> keys) {
    if (keys.isEmpty() || keys.size() > Limits.MAX_BATCH_KEYS) {
      throw new IllegalArgumentException(
          "expected 1 to " + Limits.MAX_BATCH_KEYS + " keys, not " + keys.size());
    }
    for (Key key : keys) {
      if (key.position() != keys.getFirst().position()) {
        throw new IllegalArgumentException("the keys do not share one {tag}");
      }
    }
    if (keys.stream().distinct().count() < keys.size()) {
      throw new IllegalArgumentException("a write changes each key at most once");
    }
  }

  private static long bytesOf(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += change.bytes();
    }
    return bytes;
  }
}
