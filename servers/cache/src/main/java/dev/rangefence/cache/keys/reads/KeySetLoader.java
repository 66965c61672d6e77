package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Learns which keys one shard's ranges have, so that the first read of any other key is answered
 * "not found" without storage (C9). On the shard's loop.
 *
 * <p>A {@link KeySet} is made when its guard is in, and starts with the keys that are marked. From
 * then on each write adds its key before it is sent. Then storage's keys are scanned, and the set
 * is complete. Nobody else can write during the tenure, so a key that has a value either had it
 * before the set was made, and is scanned, or was added. The scan need not be a snapshot.
 *
 * <p>After a clean move, the last owner's complete set takes the place of the scan (M1).
 *
 * <p>No scan starts until a read has found nothing, and a set that does not fit is dropped. Both
 * cost only misses.
 */
public final class KeySetLoader {
  private static final int CONCURRENT_SCANS = 4;
  private static final int KEYS_PER_SCAN = 256;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  /** What the last owner of some positions leaves to this one (M1). */
  public interface Bequest {
    /** Whether it has said all that it will. */
    boolean isSettled();

    /** Completes {@code set} without a scan, if it can. */
    boolean bequeath(KeySet set);
  }

  private final Loop loop;
  private final Tenancy tenancy;
  private final Store store;
  private final Entries entries;
  private final int number;
  private final Function<Interval, List<Key>> markedKeysIn;
  private final LongFunction<@Nullable Bequest> bequestAt;
  private final Counters counters;
  private final KeySets sets;
  private final long budgetBytes;
  private final SequencedSet<KeySet> unscanned = new LinkedHashSet<>();
  private final Set<KeySet> awaitingLastOwner = new LinkedHashSet<>();
  private long usedBytes;
  private double scanWidth;
  private int openScans;
  private boolean wanted;

  public KeySetLoader(
      Loop loop,
      Tenancy tenancy,
      Store store,
      Entries entries,
      int number,
      Function<Interval, List<Key>> markedKeysIn,
      LongFunction<@Nullable Bequest> bequestAt,
      Counters counters,
      KeySets sets,
      long budgetBytes) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.store = store;
    this.entries = entries;
    this.number = number;
    this.markedKeysIn = markedKeysIn;
    this.bequestAt = bequestAt;
    this.counters = counters;
    this.sets = sets;
    this.budgetBytes = budgetBytes;
  }

  /** Takes empty sets, in the order of their positions, whose tenures' guards are in. */
  public void open(List<KeySet> fresh) {
    for (KeySet set : fresh) {
      if (isOfUse(set)
          && Arrays.stream(sets.at(set.part().first())).noneMatch(old -> old.covers(set))) {
        sets.add(set, loop.clock().nanos());
        awaitingLastOwner.add(set);
      }
    }
    markedKeysIn.apply(spanOf(fresh.getFirst(), fresh.getLast())).forEach(this::mayExist);
    fresh.forEach(set -> settle(set.part()));
    startScans();
  }

  /** Call it for each slice's {@code part} of a {@link Bequest} that has been settled. */
  public void inheritOrScan(Interval part) {
    settle(part);
    startScans();
  }

  private void settle(Interval part) {
    for (KeySet set : sets.at(part.first())) {
      if (!part.contains(set.part().first()) || !awaitingLastOwner.contains(set)) {
        continue;
      }
      Bequest arrival = bequestAt.apply(set.part().first());
      if (arrival == null || arrival.isSettled()) {
        awaitingLastOwner.remove(set);
        long bytesBefore = set.bytes();
        if (arrival != null && arrival.bequeath(set)) {
          charge(set.bytes() - bytesBefore);
          dropIfOverBudget(set);
        } else {
          unscanned.add(set);
        }
      }
    }
  }

  /** Call it before a write to {@code key} is sent. */
  void willWrite(Key key) {
    mayExist(key);
  }

  private void mayExist(Key key) {
    for (KeySet set : sets.at(key.position())) {
      if (set.part().contains(key.position())) {
        add(set, key);
        dropIfOverBudget(set);
      }
    }
  }

  /**
   * Storage was asked for a key that has no value. While a loader may write past this server, a
   * scan would miss its later keys (I11).
   */
  public void readFoundNothing() {
    wanted |= tenancy.isPastLoading() || !store.takesDirectLoads();
    startScans();
  }

  /** Complete sets stay for the next owner, until {@link #purge}. */
  public void tenureEnded(Interval part) {
    for (KeySet set : sets.at(part.first())) {
      if (!isOfUse(set) && !set.isComplete()) {
        drop(set);
      }
    }
  }

  public void purge(Interval part) {
    for (KeySet set : sets.at(part.first())) {
      if (!isOfUse(set)) {
        drop(set);
      }
    }
  }

  private boolean isOfUse(KeySet set) {
    Tenure tenure = set.tenure();
    return !tenancy.isClosed()
        && (tenure.isUnbroken(set.part().first()) || tenure.isUnbroken(set.part().last()));
  }

  private void startScans() {
    // The last quarter of the budget is left for the sets to grow in.
    while (wanted
        && openScans < CONCURRENT_SCANS
        && !unscanned.isEmpty()
        && usedBytes < budgetBytes * 3 / 4) {
      openScans++;
      List<KeySet> group = takeNeighbours();
      scan(group, Cursor.over(spanOf(group.getFirst(), group.getLast())));
    }
  }

  /** Where keys are sparse, one scan serves many sets, and whatever lies between them. */
  private List<KeySet> takeNeighbours() {
    List<KeySet> group = new ArrayList<>(List.of(unscanned.removeFirst()));
    while (!unscanned.isEmpty()
        && unscanned.getFirst().part().first() > group.getLast().part().last()
        && widthOf(spanOf(group.getFirst(), unscanned.getFirst())) <= scanWidth) {
      group.add(unscanned.removeFirst());
    }
    return group;
  }

  private void scan(List<KeySet> group, Cursor cursor) {
    if (tenancy.isClosed() || group.stream().noneMatch(sets::contains)) {
      endScan();
    } else {
      Futures.whenDone(store.scanKeys(cursor), loop, (page, _) -> scanned(group, cursor, page));
    }
  }

  private void scanned(List<KeySet> group, Cursor cursor, @Nullable Page page) {
    if (page == null) {
      loop.schedule(PAUSE_AFTER_FAILURE, () -> scan(group, cursor));
      return;
    }
    counters.add(Count.KEYS_LISTED, page.entries().size());
    page.entries().stream().map(Page.Entry::key).filter(this::isAtHome).forEach(this::mayExist);
    Cursor next = page.next();
    long reached = next == null ? cursor.interval().last() : next.interval().first();
    double width = widthOf(new Interval(cursor.interval().first(), reached));
    scanWidth = width * KEYS_PER_SCAN / (page.entries().size() + 1);
    if (next == null) {
      // One that was dropped on the way lacks keys, and a reader may still have it in hand.
      group.stream().filter(sets::contains).forEach(KeySet::complete);
      endScan();
    } else {
      scan(group, next);
    }
  }

  private boolean isAtHome(Key key) {
    return entries.partitionOf(key.position()) == number;
  }

  private static Interval spanOf(KeySet first, KeySet last) {
    return new Interval(first.part().first(), last.part().last());
  }

  private static double widthOf(Interval interval) {
    return (double) interval.last() - interval.first();
  }

  private void endScan() {
    openScans--;
    loop.execute(this::startScans);
  }

  private void add(KeySet set, Key key) {
    long bytesBefore = set.bytes();
    set.add(key);
    charge(set.bytes() - bytesBefore);
  }

  private void charge(long bytes) {
    usedBytes += bytes;
    entries.partition(number).chargeHeap(bytes);
  }

  /** A complete set may have grown only by keys that are gone again, so it gets a fresh start. */
  private void dropIfOverBudget(KeySet set) {
    if (usedBytes > budgetBytes) {
      drop(set);
      if (set.isComplete()) {
        loop.execute(() -> open(List.of(new KeySet(set.part(), set.tenure()))));
      }
    }
  }

  private void drop(KeySet set) {
    sets.remove(set);
    unscanned.remove(set);
    awaitingLastOwner.remove(set);
    charge(-set.bytes());
  }
}
