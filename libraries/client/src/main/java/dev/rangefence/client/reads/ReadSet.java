package dev.rangefence.client.reads;

import dev.rangefence.client.LentValue;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.copies.Copy;
import dev.rangefence.client.copies.ReusableValue;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.protocol.LentBytes;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keys that must be read as of one instant, and the latest answer for each. A key is known by
 * its <em>slot</em>. A page of a listing has a slot too, with its prefix for a key. One thread at a
 * time uses a set: the caller's, or the loop while a {@link Query} is open on it.
 */
public final class ReadSet {
  /** The wall clock counts whole milliseconds, so it can seem this far ahead by itself. */
  private static final long WALL_SLACK_MILLIS = 2;

  private static final Payload[] NO_VALUES = {};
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

  private final int clusterNumber;
  private final long startNanos;
  private Key[] keys;

  /**
   * For each slot its encoded version, with the sign flipped so that 0 stands for no answer yet.
   */
  private long[] versions;

  /** Empty unless it {@link #holdsValues}. */
  private @Nullable Payload[] values;

  /** Made with the first answer that is not {@link Timed#HIT}, which null stands for. */
  private @Nullable Timed[] times = NO_TIMES;

  private int found;

  // Over all answers so far, replaced ones too. They prove nearly every snapshot.
  private long maxFrom = Long.MIN_VALUE;
  private long minUntil = Long.MAX_VALUE;

  /** Made only when those two are not enough. */
  private @Nullable Spans spans;

  /** By slot. Most sets have none. */
  private Map<Integer, PageSlot> pages = Map.of();

  /** The slots whose answers a caller has seen, if any. */
  private @Nullable BitSet shown;

  /** If there is one, it gets each answer at once, and the set holds no value. */
  private final @Nullable ProvisionalReader provisional;

  private boolean contradicted;
  private long clockCheckNanos;
  private long clockCheckMillis;

  /** Takes the clocks as they were at the start of the read, the wall clock read first. */
  public ReadSet(Key[] keys, int clusterNumber, long startNanos, long startMillis) {
    this(keys, null, clusterNumber, startNanos, startMillis);
  }

  /** What {@code provisional} throws is thrown from {@code record}. */
  public ReadSet(
      Key[] keys,
      @Nullable ProvisionalReader provisional,
      int clusterNumber,
      long startNanos,
      long startMillis) {
    this.clusterNumber = clusterNumber;
    this.keys = keys;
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
    int before = keys.length;
    keys = Arrays.copyOf(keys, before + more.length);
    System.arraycopy(more, 0, keys, before, more.length);
    versions = Arrays.copyOf(versions, keys.length);
    values = Arrays.copyOf(values, keys.length);
  }

  /** Returns the page's slot. */
  public int add(PageRequest page) {
    add(new Key[] {page.prefix().asKey()});
    pages = pages.isEmpty() ? new LinkedHashMap<>() : pages;
    pages.put(keys.length - 1, new PageSlot(page));
    return keys.length - 1;
  }

  void announce(int slot, int length) {
    if (provisional != null) {
      provisional.coming(slot, length);
    }
  }

  boolean hasPages() {
    return !pages.isEmpty();
  }

  Set<Integer> pageSlots() {
    return pages.keySet();
  }

  /** Null if the slot is a key's. */
  @Nullable PageRequest pageRequest(int slot) {
    PageSlot page = hasPages() ? pages.get(slot) : null;
    return page == null ? null : page.request;
  }

  public int size() {
    return keys.length;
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

  long heldBytes() {
    long bytes = 0;
    for (int slot = 0; holdsValues() && slot < keys.length; slot++) {
      bytes += value(slot).length();
    }
    return hasPages() ? bytes + pages.values().stream().mapToLong(page -> page.bytes).sum() : bytes;
  }

  /** Takes a copy that was found leased after {@code nowNanos}. */
  void record(int slot, Copy leased, long nowNanos) {
    long version = leased.version;
    if (nowNanos != startNanos || leased.sinceNanos - startNanos > 0 || isAnswered(slot)) {
      record(slot, leased.encodedVersion, leased.keep(), leased.sinceNanos, nowNanos, Spans.ALONE);
      return;
    }
    versions[slot] = leased.encodedVersion ^ Long.MIN_VALUE;
    maxFrom = Math.max(maxFrom, 0);
    minUntil = Math.min(minUntil, 0);
    found += Long.signum(version);
    if (provisional == null) {
      values[slot] = leased.keep();
    } else if (version == 0) {
      provisional.missing(slot);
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
    boolean answered = isAnswered(slot);
    long from = fromNanos - startNanos;
    long until = untilNanos - startNanos;
    if (answered && version(slot) == version) {
      // A version never comes back, but between two absences the key may have had a value.
      from = version == 0 ? from : Math.min(from, timed(slot).from());
      put(slot, encoded, value(slot), from, until, group);
      return;
    }
    contradicted |= shown != null && shown.get(slot);
    found += Long.signum(version) - Long.signum(version(slot));
    put(slot, encoded, value, from, until, group);
    if (provisional != null) {
      if (answered) {
        provisional.withdrawn(slot);
      }
      show(provisional, slot, version, value);
    }
  }

  private void put(int slot, long encoded, Payload value, long from, long until, long group) {
    versions[slot] = encoded ^ Long.MIN_VALUE;
    if (holdsValues()) {
      values[slot] = value instanceof ReusableValue reusable ? reusable.copy() : value;
    }
    if (times.length < versions.length) {
      times = Arrays.copyOf(times, versions.length);
    }
    times[slot] = new Timed(from, until, group);
    maxFrom = Math.max(maxFrom, from);
    minUntil = Math.min(minUntil, until);
  }

  private Timed timed(int slot) {
    Timed timed = slot < times.length ? times[slot] : null;
    return timed == null ? Timed.HIT : timed;
  }

  /**
   * Takes a page, and returns how many bytes more the set now holds. As with an absent key, an
   * equal answer says nothing of the time in between: a key may have come and gone.
   */
  long record(int slot, Reply.Listed answer, long fromNanos, long untilNanos) {
    PageSlot page = Objects.requireNonNull(pages.get(slot));
    long bytesBefore = page.bytes;
    put(slot, 0, Bytes.EMPTY, fromNanos - startNanos, untilNanos - startNanos, Spans.ALONE);
    contradicted |= page.replace(answer) && shown != null && shown.get(slot);
    return page.bytes - bytesBefore;
  }

  /** The answer in the slot of {@code cursor}'s page. */
  public Listing listing(int slot, ListCursor cursor) {
    PageSlot page = Objects.requireNonNull(pages.get(slot));
    return new Listing(cursor, page.items, page.more);
  }

  /** Copies the slot's value out of its frame, if it is still there. */
  public Bytes keep(int slot) {
    Bytes kept = onHeap(value(slot));
    values[slot] = kept;
    return kept;
  }

  public static Bytes onHeap(Payload value) {
    if (value instanceof ReusableValue reusable) {
      return reusable.copy();
    }
    return value instanceof LentBytes lent ? lent.copy() : (Bytes) value;
  }

  public Versioned versioned(int slot) {
    return version(slot) == 0
        ? new Versioned(Bytes.EMPTY, Version.decode(encodedVersion(slot)))
        : new Versioned(keep(slot), new Version(version(slot)));
  }

  public List<Versioned> allVersioned() {
    Versioned[] all = new Versioned[keys.length];
    for (int slot = 0; slot < all.length; slot++) {
      all[slot] = versioned(slot);
    }
    return Arrays.asList(all);
  }

  /** How many keys have a value. */
  public int found() {
    return found;
  }

  /** Shows each value that it holds where it lies, and returns how many keys have one. */
  public int lendTo(ValueReader reader) {
    for (int slot = 0; holdsValues() && slot < keys.length; slot++) {
      show(reader, slot, version(slot), value(slot));
    }
    return found;
  }

  private static void show(ValueReader reader, int slot, long version, Payload value) {
    if (version == 0) {
      reader.missing(slot);
    } else if (value instanceof Bytes own) {
      reader.foundToKeep(slot, new Version(version), own);
    } else {
      LentValue.lend(reader, slot, version, view(value));
    }
  }

  public static ByteBuffer view(Payload value) {
    if (value instanceof ReusableValue reusable) {
      return reusable.view();
    }
    return value instanceof LentBytes lent ? lent.view() : ((Bytes) value).asBuffer();
  }

  /** From now on, another answer for this slot {@linkplain #isContradicted contradicts} the set. */
  public void markShown(int slot) {
    if (shown == null) {
      shown = new BitSet();
    }
    shown.set(slot);
  }

  /** Whether its answers could be from two clusters, now that the client is at this one. */
  boolean mayMixClusters(int currentClusterNumber) {
    return keys.length > 1 && clusterNumber != currentClusterNumber;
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
    spans = new Spans(keys.length);
    for (int slot = 0; slot < keys.length; slot++) {
      Timed answer = timed(slot);
      spans.set(slot, answer.from(), answer.until(), answer.group());
    }
    return spans.review();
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
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - clockCheckNanos);
    if (nowMillis - clockCheckMillis > monotonicMillis + WALL_SLACK_MILLIS) {
      forgetTimes(nowNanos - startNanos);
      clockCheckNanos = nowNanos;
      clockCheckMillis = nowMillis;
    }
  }

  /** Keeps only what needs no clock: that every answer had become true by now. */
  private void forgetTimes(long now) {
    for (int slot = 0; slot < keys.length; slot++) {
      if (isAnswered(slot)) {
        put(slot, encodedVersion(slot), value(slot), now, Long.MIN_VALUE, timed(slot).group());
      }
    }
  }

  /** A page that the set holds, and its latest answer. */
  private static final class PageSlot {
    private static final int ITEM_BYTES = 128;

    final PageRequest request;
    List<Listing.Item> items = List.of();
    boolean more;
    long bytes;

    PageSlot(PageRequest request) {
      this.request = request;
    }

    /** Says whether the answer differs from the one before. */
    boolean replace(Reply.Listed answer) {
      List<Listing.Item> latest =
          answer.keys().stream().map(row -> new Listing.Item(row.key(), row.version())).toList();
      boolean differs = more != answer.more() || !items.equals(latest);
      items = latest;
      more = answer.more();
      bytes = latest.stream().mapToLong(item -> ITEM_BYTES + (long) item.key().length()).sum();
      return differs;
    }
  }
}
