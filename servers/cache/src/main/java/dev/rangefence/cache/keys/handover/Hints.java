package dev.rangefence.cache.keys.handover;

import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.keys.reads.Fill;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.keys.reads.KeyStates;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.memory.Slices;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks after one shard's entries that belong to no current tenure: those that were handed over or
 * read as a deputy, and those that an earlier tenure left. None is a hit. One becomes a real entry
 * when its {@link Arrival} vouches for it (M1), or else through a {@link Fill}, when storage names
 * its version under the new guard (L9). On the shard's loop.
 */
public final class Hints {
  /** No tenure has this id, nor any of the lower ones that arrivals give their hints. */
  private static final long NO_TENURE = 0;

  private static final int KEYS_PER_CHECK = 128;
  private static final int CONCURRENT_LATE_CHECKS = 2;
  private static final int MAX_LATE = 32_768;
  private static final int SCANS_PER_TURN = 1;

  /** A walk over some positions, a little at a time. */
  private static final class Sweep {
    final Queue<Interval> parts = new ArrayDeque<>();
    long cursor = Entries.SCAN_START;
    boolean running;
  }

  private final Loop loop;
  private final Tenancy tenancy;
  private final Ownership ownership;
  private final Store store;
  private final Entries entries;
  private final Partition partition;
  private final KeyStates states;
  private final Transfers transfers;
  private final Fronting fronting;
  private final Counters counters;
  private final Sweep checks = new Sweep();
  private final Sweep purges = new Sweep();

  /** Hints that arrived after their guard, which no sweep will come for. */
  private final Queue<Key> late = new ArrayDeque<>();

  /** By slice, where late hints lie that the queue had no room for. They get a sweep after all. */
  private final Map<Integer, Interval> overflow = new TreeMap<>();

  private int lateChecks;

  public Hints(
      Loop loop,
      Tenancy tenancy,
      Ownership ownership,
      Store store,
      Entries entries,
      Partition partition,
      KeyStates states,
      Transfers transfers,
      Fronting fronting,
      Counters counters) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.ownership = ownership;
    this.store = store;
    this.entries = entries;
    this.partition = partition;
    this.states = states;
    this.transfers = transfers;
    this.fronting = fronting;
    this.counters = counters;
  }

  /** Keeps what this server has read as a deputy. */
  public void keep(Key key, Stored stored, long ageNanos) {
    Bytes value = Objects.requireNonNullElse(stored.value(), Bytes.EMPTY);
    add(List.of(new Hint(key, stored.version(), value, ageNanos, (byte) 0, 0)), null);
  }

  /** Stores hints. Those whose guard is already in are adopted, or checked by storage. */
  public void add(List<Hint> hints, @Nullable Arrival arrival) {
    long nowNanos = loop.clock().nanos();
    for (Hint hint : hints) {
      if (!tenancy.isClosed() && isWanted(hint)) {
        Bytes value = hint.version().isAbsent() ? null : (Bytes) hint.value();
        int uses = Math.clamp(hint.uses(), 0, Entry.MAX_USES);
        long sinceNanos = nowNanos - hint.ageNanos();
        long label = arrival == null ? NO_TENURE : arrival.labelOf(hint.tenureId());
        partition.put(hint.key(), hint.version(), value, sinceNanos, label, uses);
        Entry entry = entries.find(hint.key());
        if (entry != null && needsCheck(entry)) {
          noteLate(hint.key());
        }
      }
    }
    checkLate();
  }

  /** Lets a read find its hint adopted, without waiting for the sweep. */
  public void adopt(Key key) {
    Entry entry = tenancy.isClosed() ? null : entries.find(key);
    if (entry != null) {
      needsCheck(entry);
    }
  }

  /**
   * Adopts {@code entry} if that is possible (M1), and returns whether it is left for storage to
   * check. It is not while its arrival awaits the last owner's word, which brings another sweep.
   */
  private boolean needsCheck(Entry entry) {
    Tenure tenure = tenancy.unbrokenTenureAt(entry.position());
    boolean fronted = tenure != null && fronting.covers(entry);
    if (tenure == null || Hits.belongsTo(entry, labelIn(tenure.id(), fronted))) {
      return false;
    }
    Arrival arrival = transfers.arrivalLabelled(entry.tenureId());
    if (arrival == null) {
      return !fronted; // Storage knows no version of a fronted key.
    }
    boolean settled = arrival.isSettled();
    long label = labelIn(tenure.id(), fronted);
    if (settled && arrival.vouchesFor(entry, tenure, label ^ tenure.id())) {
      entry.setTenureId(label);
      counters.add(Count.HANDOVER_ADOPTED);
      return false;
    }
    return settled && !fronted;
  }

  private long labelIn(long tenureId, boolean fronted) {
    return fronted ? fronting.labelIn(tenureId) : tenureId;
  }

  private void noteLate(Key key) {
    long position = key.position();
    if (late.size() < MAX_LATE) {
      late.add(key);
    } else {
      overflow.merge(
          Slices.of(position),
          new Interval(position, position),
          (part, _) ->
              new Interval(Math.min(part.first(), position), Math.max(part.last(), position)));
    }
  }

  /** Keys gather while checks are out, so a copy never waits for storage, nor floods it. */
  private void checkLate() {
    if (late.isEmpty()) {
      overflow.values().forEach(this::check);
      overflow.clear();
    }
    if (lateChecks < CONCURRENT_LATE_CHECKS && !late.isEmpty()) {
      List<Key> keys = new ArrayList<>();
      while (keys.size() < KEYS_PER_CHECK && !late.isEmpty()) {
        keys.add(late.remove());
      }
      lateChecks++;
      check(
          keys,
          () ->
              loop.execute(() -> {
                lateChecks--;
                checkLate();
              }));
    }
  }

  private boolean isWanted(Hint hint) {
    Entry entry = entries.find(hint.key());
    return !states.isBusy(hint.key()) && (entry == null || !isCurrent(entry));
  }

  /** Adopts the hints in {@code part}, whose guard is in, or has storage check them. */
  public void check(Interval part) {
    start(checks, part, this::checkSome);
  }

  /** Frees what an ended tenure left in {@code part}. */
  public void purge(Interval part) {
    start(purges, part, this::purgeSome);
  }

  private void start(Sweep sweep, Interval part, Runnable step) {
    sweep.parts.add(part);
    if (!sweep.running) {
      sweep.running = true;
      loop.execute(step);
    }
  }

  private void checkSome() {
    List<Key> keys = new ArrayList<>();
    collect(checks, this::needsCheck, entry -> keys.add(entry.copyKey()));
    check(keys, () -> goOn(checks, this::checkSome));
  }

  private void purgeSome() {
    // By key, because parts that overlap show an entry twice.
    List<Key> leftOver = new ArrayList<>();
    collect(
        purges,
        entry -> entry.tenureId() > NO_TENURE && ownership.tenureAt(entry.position()) == null,
        entry -> leftOver.add(entry.copyKey()));
    leftOver.forEach(partition::remove);
    goOn(purges, this::purgeSome);
  }

  private void collect(Sweep sweep, Predicate<Entry> wanted, Consumer<Entry> sink) {
    if (tenancy.isClosed()) {
      sweep.parts.clear();
    }
    int[] found = {0};
    for (int scans = 0;
        scans < SCANS_PER_TURN && found[0] < KEYS_PER_CHECK && !sweep.parts.isEmpty();
        scans++) {
      sweep.cursor =
          entries.scan(
              sweep.parts.element(),
              sweep.cursor,
              entry -> {
                if (wanted.test(entry)) {
                  sink.accept(entry);
                  found[0]++;
                }
                return found[0] < KEYS_PER_CHECK;
              });
      if (sweep.cursor == Entries.SCAN_OVER) {
        sweep.parts.remove();
        sweep.cursor = Entries.SCAN_START;
      }
    }
  }

  /** By a timer, so that the loop sees to its links in between. */
  private void goOn(Sweep sweep, Runnable step) {
    sweep.running = !sweep.parts.isEmpty();
    if (sweep.running) {
      loop.schedule(1, step);
    }
  }

  private void check(List<Key> candidates, Runnable done) {
    List<Key> keys = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    for (Key key : candidates) {
      Tenure tenure = tenancy.unbrokenTenureAt(key.position());
      Entry entry = tenure == null ? null : entries.find(key);
      if (tenure != null && entry != null && !isCurrent(entry) && !states.isBusy(key)) {
        keys.add(key);
        fills.add(states.of(key, tenure).startFill());
      }
    }
    if (keys.isEmpty()) {
      done.run();
      return;
    }
    counters.add(Count.HANDOVER_CHECKS, keys.size());
    Futures.whenDone(
        store.versions(keys),
        loop,
        (versions, _) -> {
          for (int i = 0; i < fills.size(); i++) {
            fills.get(i).checked(versions == null ? null : versions.get(i));
          }
          done.run();
        });
  }

  private boolean isCurrent(Entry entry) {
    Tenure tenure = ownership.tenureAt(entry.position());
    return tenure != null && Hits.belongsTo(entry, labelIn(tenure.id(), fronting.covers(entry)));
  }
}
