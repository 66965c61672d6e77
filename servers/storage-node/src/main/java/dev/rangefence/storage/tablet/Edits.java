package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Rows.Head;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes to rows that log entries make, which reach the engine as one atomic write at each
 * {@link #commit}. A record that changes several times in between is written once.
 *
 * <p>Nothing else changes the engine, so the heads that were last used are kept, and a busy key's
 * write needs no lookup.
 */
final class Edits {
  private static final int MAX_HEADS = 16_384;
  private static final int MAX_HEAD_KEY_BYTES = 2 << 20;

  /**
   * @param stored what the engine has for the record, or will have after the edits so far
   */
  private record Pending(@Nullable Head stored, @Nullable Head head, @Nullable Bytes value) {}

  private final Engine engine;
  private final LookUps lookUps;
  private final List<Engine.Edit> edits = new ArrayList<>();
  private final Map<Key, Pending> pending = new LinkedHashMap<>();
  private final Map<Key, Optional<Head>> heads = new LinkedHashMap<>(16, 0.75f, true);
  private long headKeyBytes;

  /** Whether records have changed without a note in {@link #heads}. */
  private boolean passesHeads;

  private boolean putCompressed;

  Edits(Engine engine, Executor workers) {
    this.engine = engine;
    this.lookUps = new LookUps(engine, workers);
  }

  /** Sees these edits' own changes to single records. */
  @Nullable Head head(Key key) {
    return heads.computeIfAbsent(key, this::read).orElse(null);
  }

  /** Has heads ready for changes that may never come. Call it only while no edits are open. */
  CompletableFuture<Void> lookUpEarly(List<Key> keys) {
    // Asking for a head that is kept also keeps it for longer.
    return lookUps.begin(keys.stream().filter(key -> heads.get(key) == null).toList());
  }

  /** Drops what was looked up for changes that have come and gone without it. */
  void forgetLookUps(Supplier<List<Key>> keys) {
    if (!lookUps.isEmpty()) {
      keys.get().forEach(lookUps::forget);
    }
  }

  void forgetLookUps() {
    lookUps.forgetAll();
  }

  private Optional<Head> read(Key key) {
    Head head = Head.decodeOrNull(lookUps.take(key));
    headKeyBytes += key.length();
    return Optional.ofNullable(head);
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
    Pending latest = pending.get(change.key());
    return value.equals(
        latest == null
            ? head.valueOf(engine.get(Rows.row(Rows.VALUE, change.key())))
            : latest.value());
  }

  /** Replaces a record, and returns by how many bytes that grows its tablet. */
  long put(Key key, Version version, @Nullable Bytes value) {
    Head head = new Head(version, value == null ? -1 : Compression.header(value));
    Head old = replace(key, head, value);
    putCompressed |= Compression.isFlagged(head.header());
    return head.bytes(key) - (old == null ? 0 : old.bytes(key));
  }

  /** Those of some rising keys that have no record. One scan mostly shows that none has. */
  List<Change> withoutRecords(List<Change> keys) {
    Set<Key> present = new HashSet<>(pending.keySet());
    try (Engine.View view = engine.view()) {
      view.scan(
          Rows.row(Rows.HEAD, keys.getFirst().key()),
          Rows.end(Rows.HEAD, Interval.at(keys.getLast().key().position())),
          (row, _) -> {
            Key key = Rows.keyOf(row);
            return key.compareTo(keys.getLast().key()) <= 0
                && (!present.add(key) || present.size() <= keys.size());
          });
    }
    boolean seenAll = present.size() <= keys.size();
    return keys.stream()
        .filter(it -> seenAll ? !present.contains(it.key()) : head(it.key()) == null)
        .toList();
  }

  /**
   * Adds records for rising keys that have none, and returns by how many bytes that grows their
   * tablet. No record may be looked at before the next commit.
   */
  long putFresh(List<Change> keys, Version version) {
    passHeads();
    long bytes = 0;
    for (Change change : keys) {
      Head head = new Head(version, Compression.header(requireNonNull(change.value())));
      put(Rows.row(Rows.HEAD, change.key()), head.encode());
      putCompressed |= Compression.isFlagged(head.header());
      bytes += head.bytes(change.key());
    }
    for (Change change : keys) {
      put(Rows.row(Rows.VALUE, change.key()), Compression.stored(requireNonNull(change.value())));
    }
    return bytes;
  }

  boolean havePutACompressedValue() {
    return putCompressed;
  }

  void forgetTombstone(Key key) {
    replace(key, null, null);
  }

  private @Nullable Head replace(Key key, @Nullable Head head, @Nullable Bytes value) {
    Head old = head(key);
    Pending earlier = pending.get(key);
    pending.put(key, new Pending(earlier == null ? old : earlier.stored(), head, value));
    heads.put(key, Optional.ofNullable(head));
    return old;
  }

  /** No record in {@code interval} may be looked at before the next commit. */
  void deleteRecords(Interval interval) {
    passHeads();
    for (byte kind : new byte[] {Rows.HEAD, Rows.VALUE, Rows.TOMBSTONE}) {
      edits.add(new Engine.DeleteRange(Rows.start(kind, interval), Rows.end(kind, interval)));
    }
  }

  /** Comes before changes that {@link #head} will not see. */
  private void passHeads() {
    addPending();
    passesHeads = true;
    lookUps.forgetAll();
  }

  void put(byte[] row, byte[] value) {
    edits.add(new Engine.Put(row, value));
  }

  void delete(byte[] row) {
    edits.add(new Engine.Delete(row));
  }

  void commit() {
    addPending();
    engine.write(List.copyOf(edits));
    edits.clear();
    forgetOldHeads();
    passesHeads = false;
  }

  private void forgetOldHeads() {
    Iterator<Key> oldest = heads.keySet().iterator();
    while (oldest.hasNext()
        && (passesHeads || heads.size() > MAX_HEADS || headKeyBytes > MAX_HEAD_KEY_BYTES)) {
      headKeyBytes -= oldest.next().length();
      oldest.remove();
    }
  }

  private void addPending() {
    pending.forEach(this::addRows);
    pending.clear();
  }

  private void addRows(Key key, Pending record) {
    Head head = record.head();
    if (head == null) {
      delete(Rows.row(Rows.HEAD, key));
    } else {
      byte[] encoded = head.encode();
      put(Rows.row(Rows.HEAD, key), encoded);
      put(
          Rows.row(bodyOf(head), key),
          record.value() == null ? encoded : Compression.stored(record.value()));
    }
    Head stored = record.stored();
    if (stored != null && (head == null || bodyOf(stored) != bodyOf(head))) {
      delete(Rows.row(bodyOf(stored), key));
    }
  }

  /** The kind of the row that a record has beside its head. */
  private static byte bodyOf(Head head) {
    return head.isTombstone() ? Rows.TOMBSTONE : Rows.VALUE;
  }
}
