package dev.rangefence.bench.workload;

import java.util.List;

/** One thing that a client does, {@code gapNanos} after the one before it was due. */
public sealed interface Operation {
  long gapNanos();

  /** The same after another gap. */
  default Operation after(long gapNanos) {
    return switch (this) {
      case Read read -> new Read(gapNanos, read.keys(), read.hotKey());
      case Change change -> new Change(gapNanos, change.kind(), change.key(), change.bytes());
      case Changes batch -> new Changes(gapNanos, batch.changes());
    };
  }

  /** A query for several keys at once. A key may occur twice, as it can in an application. */
  record Read(long gapNanos, int[] keys, boolean hotKey) implements Operation {}

  /** A write. {@code bytes} is the size of the new value, and means nothing for a delete. */
  record Change(long gapNanos, Kind kind, int key, int bytes) implements Operation {}

  /** Puts of several keys under one tag, to be applied together. */
  record Changes(long gapNanos, List<Change> changes) implements Operation {}

  enum Kind {
    PUT,
    COMPARE_AND_SET,
    DELETE
  }
}
