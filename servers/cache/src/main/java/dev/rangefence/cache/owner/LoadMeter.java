package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.Sampler.Samples;
import dev.rangefence.control.lease.LoadReport;
import dev.rangefence.control.lease.LoadReport.Complaint;
import dev.rangefence.control.lease.LoadReport.PositionLoad;
import dev.rangefence.control.lease.LoadReport.RangeLoad;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns sampled positions into load reports. Once the samples are sorted, a range is a slice of
 * them, its best split is that slice's middle, and a hot key is a run of equal ones.
 */
final class LoadMeter {
  private static final long PERIOD_NANOS = Duration.ofMillis(1900).toNanos();

  /** Fewer sightings than this may be chance. */
  private static final int MIN_HOT_SAMPLES = 8;

  final Complaints complaints = new Complaints();

  private final Clock clock;
  private final Sampler work = new Sampler(4096);
  private long periodStartNanos;
  private long shedBefore;

  LoadMeter(Clock clock) {
    this.clock = clock;
    this.periodStartNanos = clock.nanos();
  }

  /** For any thread. */
  void recordLoad(long position, int weight) {
    work.add(position, weight);
  }

  /**
   * Returns the report of the period that has just ended, or null if it has not.
   *
   * @param slow this server, if its own links are slow, when its word on others counts for little
   */
  @Nullable LoadReport poll(
      LongFunction<@Nullable Interval> rangeAt,
      RangeMap map,
      @Nullable CacheServer slow,
      DataPath dataPath) {
    long elapsedNanos = clock.nanos() - periodStartNanos;
    if (elapsedNanos < PERIOD_NANOS) {
      return null;
    }
    periodStartNanos += elapsedNanos;
    float seconds = elapsedNanos / 1e9f;
    Samples samples = work.take();
    float total = samples.operations() / seconds;
    long[] positions = samples.positions();
    Collection<Complaint> heard = complaints.take(seconds, map);
    List<Complaint> reported =
        new ArrayList<>(
            slow == null
                ? largest(heard, Complaint::load, LoadReport.MAX_HOT - 2)
                : List.of(new Complaint(slow.id(), total + 1)));
    long shed = dataPath.shedCount() - shedBefore;
    shedBefore += shed;
    if (shed > 0) {
      reported.add(new Complaint(Complaint.OF_OVERLOAD, shed / seconds));
    }
    long lagNanos = dataPath.takeLagNanos();
    if (lagNanos > 0) {
      reported.add(new Complaint(Complaint.OF_LAG, lagNanos / 1e9f));
    }
    return new LoadReport(
        total,
        largest(byRange(positions, total, rangeAt), RangeLoad::load, LoadReport.MAX_RANGES),
        largest(byPosition(positions, total), PositionLoad::load, LoadReport.MAX_HOT),
        reported);
  }

  private static List<RangeLoad> byRange(
      long[] positions, float total, LongFunction<@Nullable Interval> rangeAt) {
    List<RangeLoad> loads = new ArrayList<>();
    int from = 0;
    while (from < positions.length) {
      Interval range = rangeAt.apply(positions[from]);
      int to = endOfRun(positions, from, range == null ? positions[from] : range.last());
      if (range != null) {
        loads.add(
            new RangeLoad(positions[(from + to) / 2], total * (to - from) / positions.length));
      }
      from = to;
    }
    return loads;
  }

  private static List<PositionLoad> byPosition(long[] positions, float total) {
    List<PositionLoad> loads = new ArrayList<>();
    int from = 0;
    while (from < positions.length) {
      int to = endOfRun(positions, from, positions[from]);
      if (to - from >= MIN_HOT_SAMPLES) {
        loads.add(new PositionLoad(positions[from], total * (to - from) / positions.length));
      }
      from = to;
    }
    return loads;
  }

  private static int endOfRun(long[] positions, int from, long last) {
    int to = from;
    while (to < positions.length && positions[to] <= last) {
      to++;
    }
    return to;
  }

  private static <T> List<T> largest(Collection<T> all, ToDoubleFunction<T> load, int limit) {
    return all.stream().sorted(Comparator.comparingDouble(load).reversed()).limit(limit).toList();
  }
}
