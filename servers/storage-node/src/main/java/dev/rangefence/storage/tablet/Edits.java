package dev.rangefence.storage.tablet;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Rows.Head;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The changes to rows that some log entries make, which reach the engine as one atomic write. */
final class Edits {
  private final Engine engine;
  private final Heads stored;
  private final List<Engine.Edit> edits = new ArrayList<>();
  private final Map<Key, Optional<Head>> heads = new HashMap<>();
  private final Map<Key, Bytes> values = new HashMap<>();

  Edits(Engine engine, Heads stored) {
    this.stored = stored;
    this.engine = engine;
  }

  /** Sees these edits' own changes to single records. */
  @Nullable Head head(Key key) {
    return heads.computeIfAbsent(key, stored::take).orElse(null);
  }

  /** Whether the record is just what {@code change} makes it. Only then is its value read. */
  boolean holds(Change change, Version version) {
    Head head = head(change.key());
    return head != null && head.version().equals(version) && hasValue(change, head);
  }

  private boolean hasValue(Change change, Head head) {
    Bytes value = change.value();
    if (value == null || head.isTombstone()) {
      return value == null && head.isTombstone();
    }
    Bytes pending = values.get(change.key());
    return pending == null
        ? Arrays.equals(Raw.array(value), engine.get(Rows.row(Rows.VALUE, change.key())))
        : pending.equals(value);
  }

  /** Replaces a record, and returns by how many bytes that grows its tablet. */
  long put(Key key, Version version, @Nullable Bytes value) {
    Head old = head(key);
    Head head = new Head(version, value == null ? -1 : value.length());
    heads.put(key, Optional.of(head));
    put(Rows.row(Rows.HEAD, key), head.encode());
    if (value == null) {
      put(Rows.row(Rows.TOMBSTONE, key), head.encode());
    } else {
      values.put(key, value);
      put(Rows.row(Rows.VALUE, key), Raw.array(value));
    }
    if (old != null && old.isTombstone() != head.isTombstone()) {
      delete(Rows.row(old.isTombstone() ? Rows.TOMBSTONE : Rows.VALUE, key));
    }
    return head.bytes(key) - (old == null ? 0 : old.bytes(key));
  }

  /** The caller has looked at its {@link #head}. */
  void forgetTombstone(Key key) {
    heads.put(key, Optional.empty());
    delete(Rows.row(Rows.HEAD, key));
    delete(Rows.row(Rows.TOMBSTONE, key));
  }

  void deleteRecords(Interval interval) {
    stored.clear();
    for (byte kind : new byte[] {Rows.HEAD, Rows.VALUE, Rows.TOMBSTONE}) {
      edits.add(new Engine.DeleteRange(Rows.start(kind, interval), Rows.end(kind, interval)));
    }
  }

  void put(byte[] row, byte[] value) {
    edits.add(new Engine.Put(row, value));
  }

  void delete(byte[] row) {
    edits.add(new Engine.Delete(row));
  }

  void commit() {
    engine.write(edits);
  }
}
