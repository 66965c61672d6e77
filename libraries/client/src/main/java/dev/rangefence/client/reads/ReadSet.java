package dev.rangefence.client.reads;

import dev.rangefence.client.LentValue;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.copies.Copy;
import dev.rangefence.client.copies.PageNames;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.protocol.LentBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keys that must be read as of one instant, and the latest answer for each. A key is known by
 * its <em>slot</em>. A page of a listing is here under its {@linkplain PageNames name}. One thread
 * at a time uses a set: the caller's, or the loop while a {@link Query} is open on it.
 */
public final class ReadSet {
  /** The wall clock counts whole milliseconds, so it can seem this far ahead by itself. */
  private static final long WALL_SLACK_MILLIS = 2;

  private static final int MIN_GROWN_SLOTS = 32;
  private static final Payload[] NO_VALUES = {};
  private static final long QUIET_NANOS = 1_000_000_000;
  private static final Timed[] NO_TIMES = {};

  /**
   * An answer's times and group, as {@link Spans} describes them.
   *
   * @param from like {@code until}, in nanoseconds after the start of the read
   */
  private record Timed(long from, long until, long group) {
    /** A copy that was there and leased at the start. No other answer ends any earlier. */
    static final Timed HIT = new Timed(0, 0, Spans.ALONE);
  }

  private final long startNanos;
  private Key[] keys;
  private int size;
  private int answered;
  private long heldBytes;

  /** No slot below this one has a value that is still in its frame. */
  private int firstLent;

  /**
   * For each slot its encoded version, with the sign flipped so that 0 stands for no answer yet.
   */
  private long[] versions;

  /** Empty unless it {@link #holdsValues}. */
  private @Nullable Payload[] values;

  /** Made with the first answer that is not {@link Timed#HIT}, which null stands for. */
  private @Nullable Timed[] times = NO_TIMES;

  /** The slots that a reader has been told are missing. */
  private @Nullable BitSet missing;

  // Over all answers, and some that have been replaced. They prove nearly every snapshot.
  private long maxFrom = Long.MIN_VALUE;
  private long minUntil = Long.MAX_VALUE;

  /** Made only when those two are not enough. */
  private @Nullable Spans spans;

  /** The slots whose answers a caller has seen, if any. */
  private @Nullable BitSet shown;

  /** If there is one, it gets each answer at once, and the set holds no value. */
  private final @Nullable ProvisionalReader provisional;

  /** Among many keys, each round may be spoilt by another that had been quiet. */
  private boolean quietKeyChanged;

  /** Made with the first change. */
  private @Nullable Churn churn;

  private boolean contradicted;
  private long clockCheckNanos;
  private long clockCheckMillis;

  /** Takes the clocks as they were at the start of the read, the wall clock read first. */
  public ReadSet(Key[] keys, long startNanos, long startMillis) {
    this(keys, null, startNanos, startMillis);
  }

  /** What {@code provisional} throws is thrown from {@code record}. */
  public ReadSet(
      Key[] keys, @Nullable ProvisionalReader provisional, long startNanos, long startMillis) {
    this.keys = keys;
    this.size = keys.length;
    this.versions = new long[keys.length];
    this.values = provisional == null ? new Payload[keys.length] : NO_VALUES;
    this.provisional = provisional;
    this.startNanos = startNanos;
    this.clockCheckNanos = startNanos;
    this.clockCheckMillis = startMillis;
  }

  boolean holdsValues() {
    return provisional == null;
  }

  public void add(Key[] more) {
    if (size + more.length > keys.length) {
      int capacity = Math.max(MIN_GROWN_SLOTS, 2 * size + more.length);
      versions = Arrays.copyOf(versions, capacity);
      values = Arrays.copyOf(values, capacity);
      keys = Arrays.copyOf(keys, capacity);
    }
    System.arraycopy(more, 0, keys, size, more.length);
    size += more.length;
  }

  /**
   * Takes the answers of a set that was read beside this one, for the same keys in its last slots.
   * Each keeps its own span, so they still have to be proven with the others.
   */
  public void adopt(ReadSet beside) {
    // This set may have noticed a suspension that came after the other had ended.
    if (wallLeadMillis(beside.clockCheckNanos, beside.clockCheckMillis) < 0) {
      clockCheckNanos = beside.clockCheckNanos;
      clockCheckMillis = beside.clockCheckMillis;
    }
    for (int slot = 0; slot < beside.size; slot++) {
      Timed timed = beside.timed(slot);
      long later = beside.startNanos - startNanos;
      int own = size - beside.size + slot;
      put(
          own,
          beside.encodedVersion(slot),
          beside.value(slot),
          timed.from() + later,
          timed.until() == Long.MIN_VALUE ? Long.MIN_VALUE : timed.until() + later,
          timed.group());
    }
  }

  void announce(int slot, int length) {
    if (provisional != null) {
      provisional.coming(slot, length);
    }
  }

  public int size() {
    return size;
  }

  int unanswered() {
    return size - answered;
  }

  Key key(int slot) {
    return keys[slot];
  }

  /**
   * Loads what an answer in {@code slot} will need. The type test serves only to load the reader's
   * first cache line.
   */
  long touch(int slot) {
    return versions[slot] + maxFrom + clockCheckMillis + (provisional instanceof Record ? 1 : 0);
  }

  boolean isAnswered(int slot) {
    return versions[slot] != 0;
  }

  /** 0 if the key has no value, or no answer yet. */
  long version(int slot) {
    return isAnswered(slot) ? Math.max(0, encodedVersion(slot)) : 0;
  }

  private long encodedVersion(int slot) {
    return versions[slot] ^ Long.MIN_VALUE;
  }

  /** Empty if the key has no value, or no answer yet. It may still be in its frame. */
  Payload value(int slot) {
    Payload value = holdsValues() ? values[slot] : null;
    return value == null ? Bytes.EMPTY : value;
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Counts memory that the read is about to take for something other than values. */
  public void alsoHold(long bytes) {
    heldBytes += bytes;
  }

  /** Takes a copy that was found leased after {@code nowNanos}. */
  void record(int slot, Copy leased, long nowNanos) {
    long version = leased.version;
    if (nowNanos != startNanos || leased.sinceNanos - startNanos > 0 || isAnswered(slot)) {
      record(slot, leased.encodedVersion, leased.keep(), leased.sinceNanos, nowNanos, Spans.ALONE);
      return;
    }
    versions[slot] = leased.encodedVersion ^ Long.MIN_VALUE;
    answered++;
    maxFrom = Math.max(maxFrom, 0);
    minUntil = Math.min(minUntil, 0);
    if (provisional == null) {
      hold(slot, leased.keep());
    } else if (isAbsence(version, leased.length())) {
      showMissing(provisional, slot);
    } else {
      leased.showTo(provisional, slot);
    }
  }

  /**
   * Takes an answer, with its encoded version, and the times and the group that {@link Spans}
   * describes.
   */
  void record(int slot, long encoded, Payload value, long fromNanos, long untilNanos, long group) {
    long version = Math.max(0, encoded);
    boolean replaces = isAnswered(slot);
    long from = fromNanos - startNanos;
    long until = untilNanos - startNanos;
    if (replaces && version(slot) == version) {
      from = PageNames.mayReturn(keys[slot], version) ? from : Math.min(from, timed(slot).from());
      put(slot, encoded, value(slot), from, until, group);
      return;
    }
    contradicted |= shown != null && shown.get(slot);
    put(slot, encoded, value, from, until, group);
    if (provisional != null) {
      if (replaces) {
        missing().clear(slot);
        provisional.withdrawn(slot);
      }
      show(provisional, slot, version, value);
    }
  }

  /**
   * Readies a slot for an answer with a new version, so that an equal value contradicts nothing
   * (F6). The old answer's times go, since the key may have changed and changed back.
   */
  void renameIfEqual(int slot, long version, Bytes value, long nowNanos) {
    if (holdsValues() && keep(slot).equals(value)) {
      put(slot, version, value, nowNanos - startNanos, Long.MIN_VALUE, Spans.ALONE);
    }
  }

  private void put(int slot, long encoded, Payload value, long from, long until, long group) {
    if (isAnswered(slot) && from > timed(slot).from()) {
      noteLaterStart(slot, from);
    }
    answered += isAnswered(slot) ? 0 : 1;
    versions[slot] = encoded ^ Long.MIN_VALUE;
    if (holdsValues()) {
      hold(slot, value);
      firstLent = Math.min(firstLent, slot);
    }
    if (times.length < versions.length) {
      times = Arrays.copyOf(times, versions.length);
    }
    times[slot] = new Timed(from, until, group);
    maxFrom = Math.max(maxFrom, from);
    minUntil = Math.min(minUntil, until);
  }

  /** An absence or a page may start later each time, and so spoil rounds, with no new version. */
  private void noteLaterStart(int slot, long from) {
    Timed before = timed(slot);
    quietKeyChanged |= isQuiet(slot) && from > -QUIET_NANOS;
    if (from > before.until()) {
      noteChange(slot, before.from() > before.until());
    }
  }

  void noteChange(int slot, boolean wasYoung) {
    churn = churn == null ? new Churn() : churn;
    churn.noteChange(slot, wasYoung);
  }

  private void hold(int slot, Payload value) {
    heldBytes += value.length() - value(slot).length();
    values[slot] = value;
  }

  private Timed timed(int slot) {
    Timed timed = slot < times.length ? times[slot] : null;
    return timed == null ? Timed.HIT : timed;
  }

  /** Copies every value out of its frame. A long read in steps looks at each only once. */
  public void keepAll() {
    for (; firstLent < size; firstLent++) {
      keep(firstLent);
    }
  }

  /** Copies the slot's value out of its frame, if it is still there. */
  public Bytes keep(int slot) {
    Bytes kept = onHeap(value(slot));
    values[slot] = kept;
    return kept;
  }

  public static Bytes onHeap(Payload value) {
    return value instanceof LentBytes lent ? lent.copy() : (Bytes) value;
  }

  public Versioned versioned(int slot) {
    if (version(slot) == 0) {
      return new Versioned(Bytes.EMPTY, Version.decode(encodedVersion(slot)));
    }
    return Fronted.hasNoRows(version(slot), value(slot).length())
        ? new Versioned(Bytes.EMPTY, Fronted.ABSENT)
        : new Versioned(keep(slot), new Version(version(slot)));
  }

  public List<Versioned> allVersioned() {
    Versioned[] all = new Versioned[size];
    for (int slot = 0; slot < all.length; slot++) {
      all[slot] = versioned(slot);
    }
    return Arrays.asList(all);
  }

  /** Shows each value that it holds where it lies, and returns how many keys have one. */
  public int lendTo(ValueReader reader) {
    for (int slot = 0; holdsValues() && slot < size; slot++) {
      show(reader, slot, version(slot), value(slot));
    }
    return size - (missing == null ? 0 : missing.cardinality());
  }

  private static boolean isAbsence(long version, int valueBytes) {
    return version == 0 || Fronted.hasNoRows(version, valueBytes);
  }

  private BitSet missing() {
    if (missing == null) {
      missing = new BitSet();
    }
    return missing;
  }

  private void showMissing(ValueReader reader, int slot) {
    missing().set(slot);
    reader.missing(slot);
  }

  private void show(ValueReader reader, int slot, long version, Payload value) {
    if (isAbsence(version, value.length())) {
      showMissing(reader, slot);
    } else if (value instanceof Bytes || Compression.isCompressed(value)) {
      reader.foundToKeep(slot, new Version(version), onHeap(value));
    } else {
      LentValue.lend(reader, slot, version, view(value));
    }
  }

  public static ByteBuffer view(Payload value) {
    return value instanceof LentBytes lent ? lent.view() : ((Bytes) value).asBuffer();
  }

  /** From now on, another answer for this slot {@linkplain #isContradicted contradicts} the set. */
  public void markShown(int slot) {
    if (shown == null) {
      shown = new BitSet();
    }
    shown.set(slot);
  }

  /** Whether a key has changed whose answer a caller has seen. */
  public boolean isContradicted() {
    return contradicted;
  }

  /** Whether the answers, of which none may be missing, are known to be of one instant. */
  boolean isSnapshot() {
    if (maxFrom <= minUntil) {
      return true;
    }
    spans = new Spans(size);
    maxFrom = Long.MIN_VALUE;
    minUntil = Long.MAX_VALUE;
    for (int slot = 0; slot < size; slot++) {
      Timed answer = timed(slot);
      maxFrom = Math.max(maxFrom, answer.from());
      minUntil = Math.min(minUntil, answer.until());
      spans.set(slot, answer.from(), answer.until(), answer.group());
    }
    return spans.review();
  }

  /** Null while no answer has changed. */
  @Nullable Churn churn() {
    return churn;
  }

  /** Whether writes of this slot are likely to spoil the next round (S5). */
  boolean mayChange(int slot) {
    return quietKeyChanged || !isQuiet(slot);
  }

  private boolean isQuiet(int slot) {
    return isAnswered(slot)
        && (timed(slot).equals(Timed.HIT) || timed(slot).from() <= -QUIET_NANOS);
  }

  boolean cameInFrameOfHits(int slot) {
    return timed(slot).group() != Spans.ALONE;
  }

  /** After {@link #isSnapshot} has said no: whether this key must be asked for again. */
  boolean needsConfirming(int slot) {
    return Objects.requireNonNull(spans).needsConfirming(slot);
  }

  /**
   * Ages are set against the monotonic clock, which stands still while the machine is suspended. So
   * if the wall clock has got ahead of it, the times so far prove nothing.
   */
  void checkClocks(long nowNanos, long nowMillis) {
    if (wallLeadMillis(nowNanos, nowMillis) > WALL_SLACK_MILLIS) {
      forgetTimes(nowNanos - startNanos);
      clockCheckNanos = nowNanos;
      clockCheckMillis = nowMillis;
    }
  }

  /** How far the wall clock gains on the monotonic one, from the last check to these readings. */
  private long wallLeadMillis(long nanos, long millis) {
    return millis - clockCheckMillis - TimeUnit.NANOSECONDS.toMillis(nanos - clockCheckNanos);
  }

  /** Keeps only what needs no clock: that every answer had become true by now. */
  private void forgetTimes(long now) {
    for (int slot = 0; slot < size; slot++) {
      if (isAnswered(slot)) {
        put(slot, encodedVersion(slot), value(slot), now, Long.MIN_VALUE, timed(slot).group());
      }
    }
  }
}
