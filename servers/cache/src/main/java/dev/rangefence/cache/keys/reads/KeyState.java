package dev.rangefence.cache.keys.reads;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.keys.flow.ReadQueues;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is going on with one key in one tenure: a {@link Fill}, or the {@link Mark} of a write. It
 * exists only while something is, and only once the tenure's guard is in. On the key's loop only.
 *
 * <p>Nobody else can write while the tenure is unbroken, and this server marks the key first. So an
 * entry, which only a fill that no write overlapped or a commit's own result can make, equals
 * storage's latest commit for as long as it exists.
 */
public final class KeyState {
  /**
   * What the states of one shard use.
   *
   * @param handOvers hears of each key that is about to be written (M1)
   * @param reads starts a read over
   */
  public record Parts(
      Clock clock,
      Tenancy tenancy,
      Entries entries,
      Partition partition,
      ReadQueues fills,
      Overlaps overlaps,
      RecentWrites recentWrites,
      KeySetLoader keySetLoader,
      Consumer<Key> handOvers,
      BiConsumer<Key, Reader> reads) {}

  private final Parts parts;
  private final KeyStates table;
  private final Key key;
  private final Tenure tenure;
  private @Nullable Fill fill;
  private boolean fillIsCheck;
  private @Nullable Mark mark;
  private int usesBeforeWrite;

  KeyState(Parts parts, KeyStates table, Key key, Tenure tenure) {
    this.parts = parts;
    this.table = table;
    this.key = key;
    this.tenure = tenure;
  }

  Key key() {
    return key;
  }

  boolean isIn(Tenure other) {
    return tenure.id() == other.id();
  }

  boolean isMarked() {
    return mark != null;
  }

  boolean isLeaseValid() {
    return tenure.isLeasedAt(key.position());
  }

  boolean isTenureUnbroken() {
    return parts.tenancy().isUnbroken(tenure, key.position());
  }

  /** Serves a reader for whom there is no entry. */
  public void miss(Reader reader) {
    if (mark != null) {
      mark.join(reader);
    } else if (fill != null) {
      reader.waitsFor(fillIsCheck ? Trace.Wait.OWNERSHIP : Trace.Wait.MISS);
      fill.join(reader);
    } else {
      Fill started = startFill();
      fillIsCheck = false;
      reader.waitsFor(Trace.Wait.MISS);
      started.join(reader);
      parts.fills().read(key, started);
    }
  }

  /** Returns a fill that the caller must send. */
  public Fill startFill() {
    Invariant.check(fill == null && mark == null, "a fill starts on a quiet key");
    fill = new Fill(this);
    fillIsCheck = true;
    return fill;
  }

  void fillEnded(Fill ended) {
    if (ended.equals(fill)) {
      fill = null;
    }
    forgetIfQuiet();
  }

  void readFoundNothing() {
    parts.keySetLoader().readFoundNothing();
  }

  long nowNanos() {
    return parts.clock().nanos();
  }

  /** Holds only while the tenure is unbroken, and until the key is marked (S2). */
  long unchangedSinceNanos() {
    return parts.recentWrites().unchangedSinceNanos(key.hashCode(), tenure);
  }

  void cache(Stored stored, long sinceNanos, int uses) {
    parts.partition().put(key, stored.version(), stored.value(), sinceNanos, tenure.id(), uses);
  }

  /** Turns the key's hint into an entry if storage has its version, and drops it if not (L9). */
  void settleHint(Version stored) {
    Entry hint = parts.entries().find(key);
    if (hint == null || !hint.version().equals(stored)) {
      parts.partition().remove(key);
    } else if (stored.isAbsent()) {
      // The key may have had a value since the hint was made, so the hint's age is void (S2).
      cache(Stored.ABSENT, unchangedSinceNanos(), hint.uses());
    } else {
      hint.setTenureId(tenure.id());
    }
  }

  void answer(List<Reader> readers, Stored stored, long sinceNanos) {
    if (readers.isEmpty() || parts.tenancy().mayAnswer(tenure, key.position())) {
      readers.forEach(reader -> reader.found(stored, sinceNanos));
    } else {
      readAgain(readers);
    }
  }

  void readAgain(List<Reader> readers) {
    readers.forEach(reader -> parts.reads().accept(key, reader));
  }

  /** Call it before a write of the key is sent (C4), with what that would store. */
  public Mark mark(Stored next, Version version) {
    Invariant.check(mark == null, "a key has one commit out at a time");
    parts.keySetLoader().willWrite(key);
    parts.handOvers().accept(key);
    Entry entry = parts.entries().find(key);
    mark =
        new Mark(
            parts.overlaps(),
            parts.fills(),
            this,
            entry != null && Hits.belongsTo(entry, tenure.id()) ? entry : null,
            next,
            version);
    usesBeforeWrite = parts.partition().remove(key);
    if (fill != null) {
      fill.overlap();
      fill = null;
    }
    return mark;
  }

  public void committed() {
    Stored result = requireNonNull(mark).next();
    long sinceNanos = mark.nextSinceNanos();
    if (isTenureUnbroken()) {
      cache(result, sinceNanos, usesBeforeWrite);
    }
    answer(unmark(), result, sinceNanos);
  }

  public void commitFailed() {
    readAgain(unmark());
  }

  private List<Reader> unmark() {
    List<Reader> readers = requireNonNull(mark).end();
    mark = null;
    parts.recentWrites().ended(key.hashCode());
    forgetIfQuiet();
    return readers;
  }

  private void forgetIfQuiet() {
    if (fill == null && mark == null) {
      table.forget(this);
    }
  }
}
