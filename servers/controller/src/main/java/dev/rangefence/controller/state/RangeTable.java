package dev.rangefence.controller.state;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** All ranges, indexed so that nothing about one server needs a pass over the others'. */
public final class RangeTable {
  /** What one lease has to do with. */
  private static final class Portion {
    final NavigableMap<Long, Range> owned = new TreeMap<>();
    double share;
    int shown;
    int unfenced;

    boolean isEmpty() {
      return owned.isEmpty() && shown == 0;
    }
  }

  private final NavigableMap<Long, Range> all = new TreeMap<>();
  private final NavigableMap<Long, Range> unfenced = new TreeMap<>();
  private final Map<Long, Portion> portions = new HashMap<>();

  RangeTable() {}

  public int size() {
    return all.size();
  }

  /** A live view, in order. So are the other collections here. */
  public Collection<Range> all() {
    return Collections.unmodifiableCollection(all.values());
  }

  /** A copy of up to {@code limit} ranges, from the one that holds {@code position} on. */
  public List<Range> from(long position, int limit) {
    List<Range> page = new ArrayList<>();
    for (Range range : all.tailMap(at(position).first(), true).values()) {
      if (page.size() == limit) {
        break;
      }
      page.add(range);
    }
    return page;
  }

  public Collection<Range> unfenced() {
    return Collections.unmodifiableCollection(unfenced.values());
  }

  public Collection<Range> ownedBy(long lease) {
    Portion portion = portions.get(lease);
    return portion == null ? List.of() : Collections.unmodifiableCollection(portion.owned.values());
  }

  /** The share of all positions that {@code lease} owns. */
  public double shareOf(long lease) {
    Portion portion = portions.get(lease);
    return portion == null ? 0 : portion.share;
  }

  /** How many of the ranges that {@code lease} owns are fenced. */
  public int fencedOf(long lease) {
    Portion portion = portions.get(lease);
    return portion == null ? 0 : portion.owned.size() - portion.unfenced;
  }

  /** Whether {@code lease} owns a range, or is still shown to. */
  public boolean names(long lease) {
    return portions.containsKey(lease);
  }

  public Range at(long position) {
    return Objects.requireNonNull(all.floorEntry(position), "ranges cover all").getValue();
  }

  public Collection<Range> overlapping(Interval interval) {
    return List.copyOf(
        all.subMap(at(interval.first()).first(), true, interval.last(), true).values());
  }

  /** The ranges for which {@code deed} still stands: more than one if its range was split. */
  public List<Range> under(Deed deed) {
    Range whole = all.get(deed.interval().first());
    if (whole != null && whole.interval().equals(deed.interval())) {
      return whole.token().equals(deed.token()) ? List.of(whole) : List.of();
    }
    return all.subMap(deed.interval().first(), true, deed.interval().last(), true).values().stream()
        .filter(range -> range.token().equals(deed.token()))
        .filter(range -> deed.interval().contains(range.interval()))
        .toList();
  }

  /** Throws unless the ranges cover every position once, and the indexes agree with them. */
  void checkInvariants() {
    long next = Long.MIN_VALUE;
    Map<Long, Integer> shown = new TreeMap<>();
    for (Range range : all.values()) {
      Invariant.check(range.first() == next, "each range starts where the last one ends");
      next = range.interval().last() + 1;
      Invariant.check(!range.shownToken().isAbove(range.token()), "a range's tokens rise (G1)");
      Invariant.check(
          range.isFenced() != unfenced.containsKey(range.first()), "unfenced ranges are indexed");
      Portion owners = portions.get(range.owner());
      Invariant.check(
          owners != null && range.equals(owners.owned.get(range.first())),
          "a range is indexed by its owner");
      shown.merge(range.shownOwner(), 1, Integer::sum);
    }
    Invariant.check(next == Long.MIN_VALUE, "the last range ends at the last position");
    int owned = portions.values().stream().mapToInt(portion -> portion.owned.size()).sum();
    Invariant.check(owned == all.size(), "only current ranges are indexed");
    int counted = portions.values().stream().mapToInt(portion -> portion.unfenced).sum();
    Invariant.check(counted == unfenced.size(), "unfenced ranges are counted");
    portions.forEach((lease, portion) ->
        Invariant.check(portion.shown == shown.getOrDefault(lease, 0), "shown ranges are counted"));
  }

  void add(Range range) {
    Invariant.check(all.put(range.first(), range) == null, "ranges do not overlap");
    if (!range.isFenced()) {
      unfenced.put(range.first(), range);
    }
    portion(range.owner()).owned.put(range.first(), range);
    count(range, 1);
  }

  void remove(Range range) {
    Invariant.check(range.equals(all.remove(range.first())), "only a current range is removed");
    unfenced.remove(range.first());
    portion(range.owner()).owned.remove(range.first());
    count(range, -1);
  }

  /** Both start at one position. A takeover does this three times to each range. */
  void replace(Range old, Range range) {
    Invariant.check(old.equals(all.put(range.first(), range)), "only a current range is replaced");
    if (!range.isFenced()) {
      unfenced.put(range.first(), range);
    } else if (!old.isFenced()) {
      unfenced.remove(range.first());
    }
    portion(range.owner()).owned.put(range.first(), range);
    if (old.owner() != range.owner()) {
      portion(old.owner()).owned.remove(range.first());
    }
    count(range, 1);
    count(old, -1);
  }

  private void count(Range range, int sign) {
    Portion owners = portion(range.owner());
    owners.share += sign * range.interval().share();
    owners.unfenced += range.isFenced() ? 0 : sign;
    Portion shown = portion(range.shownOwner());
    shown.shown += sign;
    if (owners.isEmpty()) {
      portions.remove(range.owner());
    }
    if (shown.isEmpty()) {
      portions.remove(range.shownOwner());
    }
  }

  private Portion portion(long lease) {
    return portions.computeIfAbsent(lease, _ -> new Portion());
  }
}
