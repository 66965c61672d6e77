package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Forward;
import dev.rangefence.store.replicated.StorageMessage.Guarded;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.ReadGuards;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's tablets, and where it sent those that it had. They live in memory, and each change is
 * stored in the same atomic write as the records that the same log entry changes.
 */
public final class Tablets {
  /** Covers the layout of rows and the form of commands. */
  static final int FORMAT_VERSION = 2;

  /** From the first compressed value on, so that release 0.3 refuses the state (I10). */
  private static final int COMPRESSED_FORMAT = 3;

  private static final int MAX_TABLETS = 4096;

  /**
   * @param floorLostAt the lowest applied index at which every lost floor was known to be lost
   */
  private record Header(
      int format, GroupLife life, long appliedIndex, long floorLostAt, int tablets) {}

  /** An older release leaves this row as it is, so it holds for one generation only. */
  private record Arrival(long arrival, long generation) {
    long of(Tablet tablet) {
      return generation == tablet.route.generation() ? arrival : 0;
    }
  }

  private record Forwarded(Interval interval, Forward forward) {}

  private record Forwards(List<Forwarded> all) {}

  private static final Codec<Header> HEADER = Codec.of(Header.class);
  private static final Codec<Forwards> FORWARDS = Codec.of(Forwards.class);
  private static final Codec<Tablet.Image> TABLET = Codec.of(Tablet.Image.class);
  private static final Codec<Arrival> ARRIVAL = Codec.of(Arrival.class);
  private static final Codec<Long> SIZE = Codec.of(long.class);

  GroupLife life = GroupLife.FORMING;
  private int format = FORMAT_VERSION;
  private long floorLostAt;
  private long appliedIndex;
  private final NavigableMap<Long, Tablet> byFirst = new TreeMap<>();
  private final IntervalMap<Forward> forwards = new IntervalMap<>();
  private final Set<Long> changed = new TreeSet<>();
  private final Set<Long> resized = new TreeSet<>();
  private boolean forwardsChanged;
  private long bytes;

  /** Refuses state that has lost any tablet's row, and with it that tablet's guards (G6). */
  static Tablets load(Engine.View view) throws IOException {
    Tablets tablets = new Tablets();
    byte[] row = view.get(Rows.HEADER);
    if (row == null) {
      return tablets;
    }
    int format = ByteBuffer.wrap(row).getInt();
    boolean outdated = format == Format1.VERSION;
    if (format < Format1.VERSION || format > COMPRESSED_FORMAT) {
      throw new IOException(
          "the tablets are in format "
              + format
              + ", and this program reads up to "
              + COMPRESSED_FORMAT);
    }
    Header header = HEADER.decode(row);
    tablets.format = Math.max(format, FORMAT_VERSION);
    tablets.life = header.life();
    tablets.appliedIndex = header.appliedIndex();
    tablets.floorLostAt = header.floorLostAt();
    view.scan(
        Rows.start(Rows.TABLET, Interval.ALL),
        Rows.end(Rows.TABLET, Interval.ALL),
        (_, image) -> {
          Tablet tablet = new Tablet(outdated ? Format1.tablet(image) : TABLET.decode(image));
          tablet.bytes =
              SIZE.decode(requireNonNull(view.get(Rows.start(Rows.SIZE, tablet.bounds()))));
          byte[] arrival = view.get(Rows.start(Rows.ARRIVAL, tablet.bounds()));
          tablet.arrival = arrival == null ? 0 : ARRIVAL.decode(arrival).of(tablet);
          tablets.byFirst.put(tablet.bounds().first(), tablet);
          return true;
        });
    if (tablets.byFirst.size() != header.tablets()) {
      throw new IOException(
          "the guards of " + (header.tablets() - tablets.byFirst.size()) + " tablets are missing");
    }
    tablets.countBytes();
    if (outdated) {
      // The next atomic write, which stores the header in the new format, converts every row too.
      tablets.changed.addAll(tablets.byFirst.keySet());
    }
    byte[] forwarded = view.get(Rows.FORWARDS);
    if (forwarded != null) {
      FORWARDS
          .decode(forwarded)
          .all()
          .forEach(f -> tablets.forwards.put(f.interval(), f.forward()));
    }
    return tablets;
  }

  /** For fault tests: deletes every guard from a closed group's engine, and keeps the records. */
  public static int eraseGuards(Engine engine) throws IOException {
    try (Engine.View view = engine.view()) {
      engine.write(
          List.of(
              new Engine.DeleteRange(
                  Rows.start(Rows.TABLET, Interval.ALL), Rows.end(Rows.TABLET, Interval.ALL))));
      return load(view).count();
    }
  }

  public GroupLife life() {
    return life;
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  public List<Tablet> all() {
    return List.copyOf(byFirst.values());
  }

  /** Where the tablets that were here went, each cut to the part that has not come back. */
  public List<TabletRoute> forwards() {
    return forwards.spans().stream()
        .map(span -> {
          TabletRoute sent = span.value().tablet();
          return new TabletRoute(span.interval(), sent.generation(), sent.group());
        })
        .toList();
  }

  /** The tablet at {@code position}, in whatever phase. */
  public @Nullable Tablet at(long position) {
    Map.Entry<Long, Tablet> floor = byFirst.floorEntry(position);
    return floor != null && floor.getValue().bounds().contains(position) ? floor.getValue() : null;
  }

  /** G7: the tablet at {@code position}, only if this group may answer for it. */
  public @Nullable Tablet owned(long position) {
    Tablet tablet = at(position);
    return tablet != null && tablet.phase.isOwned() ? tablet : null;
  }

  /** If not, the group's entries hold no write that another group lacks, and it may end (G18). */
  public boolean ownsAny() {
    return byFirst.values().stream().anyMatch(tablet -> tablet.phase.isOwned());
  }

  /** The tablet with exactly this route, if it is in one of {@code phases}. */
  public @Nullable Tablet find(TabletRoute route, TabletPhase... phases) {
    Tablet tablet = at(route.bounds().first());
    return tablet != null && tablet.route.equals(route) && List.of(phases).contains(tablet.phase)
        ? tablet
        : null;
  }

  /** The reply to a request that this group cannot serve at {@code position}. */
  public Reply turnAway(long position) {
    Tablet tablet = at(position);
    return tablet == null || tablet.phase == TabletPhase.HANDED_OVER
        ? new Elsewhere(position, forwards.get(position))
        : new Later();
  }

  /** L10. An interval may span several tablets, all of which must be here. */
  public Reply answer(ReadGuards question) {
    for (Interval interval : question.intervals()) {
      List<Interval> rest = List.of(interval);
      while (!rest.isEmpty()) {
        Interval part = rest.getFirst();
        Tablet tablet = owned(part.first());
        if (tablet == null) {
          return turnAway(part.first());
        } else if (!tablet.guards.areFor(question.holder(), part)) {
          return new Guarded(false);
        }
        rest = part.minus(tablet.bounds());
      }
    }
    return new Guarded(true);
  }

  /** Throws if the tablets or their guards contradict each other. */
  public void checkInvariants() {
    Invariant.check(
        life == GroupLife.ACTIVE || byFirst.isEmpty(), "only an active group has tablets");
    byFirst.forEach((first, tablet) -> {
      Interval bounds = tablet.bounds();
      Long next = byFirst.higherKey(first);
      boolean leaving = tablet.phase != TabletPhase.SERVING && tablet.phase != TabletPhase.INCOMING;
      Invariant.check(first == bounds.first(), "a tablet is filed under its first position");
      Invariant.check(next == null || next > bounds.last(), "tablets do not overlap");
      Invariant.check(
          leaving == (tablet.destination != null),
          "a tablet that is leaving, and no other, has a destination");
      Invariant.check(
          !tablet.phase.isOwned() || forwards.spans(bounds).isEmpty(),
          "a tablet that is here is not forwarded");
      tablet.guards.checkInvariants();
    });
  }

  /** Notes that the entry being applied leaves a tablet without a floor. */
  void noteFloorLost() {
    floorLostAt = appliedIndex + 1;
  }

  /** Rises whenever a tablet here loses its floor, or arrives without one. */
  public long floorLostAt() {
    return floorLostAt;
  }

  /** Whether no floor has been lost since the entry at {@code index}. */
  boolean floorsLostBy(long index) {
    return floorLostAt <= index;
  }

  /** Whether a tablet may still be split. */
  public boolean hasRoom() {
    return count() < MAX_TABLETS;
  }

  /** The size of all keys and values, as of the last {@link #store}. */
  long bytes() {
    return Math.max(0, bytes);
  }

  private void countBytes() {
    bytes = byFirst.values().stream().mapToLong(Tablet::bytes).sum();
  }

  int count() {
    return byFirst.size();
  }

  List<Tablet> overlapping(Interval interval) {
    return byFirst.values().stream().filter(tablet -> tablet.bounds().overlaps(interval)).toList();
  }

  /** Whether any part of the route's bounds has been here at a later generation. */
  boolean hasSeenLaterThan(TabletRoute route) {
    return Stream.concat(
            overlapping(route.bounds()).stream().map(Tablet::route),
            forwards.spans(route.bounds()).stream().map(span -> span.value().tablet()))
        .anyMatch(seen -> seen.generation() > route.generation());
  }

  /** Adds a tablet, replaces the one that starts where it does, or notes that it has changed. */
  void put(Tablet tablet) {
    byFirst.put(tablet.bounds().first(), tablet);
    changed.add(tablet.bounds().first());
    grow(tablet, 0);
  }

  /** Adds a tablet that this group answers for from now on. */
  void arrive(Tablet tablet) {
    tablet.arrival = tablet.route.generation();
    put(tablet);
    setForward(tablet.bounds(), null);
    if (tablet.isFloorLost()) {
      noteFloorLost();
    }
  }

  void grow(Tablet tablet, long bytes) {
    tablet.bytes += bytes;
    this.bytes += bytes;
    resized.add(tablet.bounds().first());
  }

  void remove(Tablet tablet) {
    put(tablet);
    byFirst.remove(tablet.bounds().first());
  }

  void setForward(Interval interval, @Nullable Forward forward) {
    if (forward == null) {
      forwards.remove(interval);
    } else {
      forwards.put(interval, forward);
    }
    forwardsChanged = true;
  }

  void noteApplied(long index) {
    appliedIndex = index;
  }

  /** Adds all that has changed since the last time to {@code edits}. */
  void store(Edits edits) {
    if (edits.havePutACompressedValue()) {
      format = COMPRESSED_FORMAT;
    }
    edits.put(
        Rows.HEADER, HEADER.encode(new Header(format, life, appliedIndex, floorLostAt, count())));
    if (!changed.isEmpty()) {
      countBytes();
      store(
          new TreeSet<>(changed),
          Rows.ARRIVAL,
          tablet -> ARRIVAL.encode(new Arrival(tablet.arrival, tablet.route.generation())),
          edits);
    }
    store(changed, Rows.TABLET, tablet -> TABLET.encode(tablet.image()), edits);
    store(resized, Rows.SIZE, tablet -> SIZE.encode(tablet.bytes), edits);
    if (forwardsChanged) {
      forwardsChanged = false;
      List<Forwarded> all =
          forwards.spans().stream().map(s -> new Forwarded(s.interval(), s.value())).toList();
      edits.put(Rows.FORWARDS, FORWARDS.encode(new Forwards(all)));
    }
  }

  private void store(Set<Long> firsts, byte kind, Function<Tablet, byte[]> encode, Edits edits) {
    for (long first : firsts) {
      Tablet tablet = byFirst.get(first);
      byte[] row = Rows.start(kind, Interval.at(first));
      if (tablet == null) {
        edits.delete(row);
      } else {
        edits.put(row, encode.apply(tablet));
      }
    }
    firsts.clear();
  }
}
