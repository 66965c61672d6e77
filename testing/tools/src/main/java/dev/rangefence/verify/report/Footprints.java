package dev.rangefence.verify.report;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What the nodes took from their machine in the course of a run. It is shown as the peaks of equal
 * periods, since heaps and logs rise and fall: a resource has levelled off if its peaks have.
 *
 * @param samples oldest first
 */
public record Footprints(List<Sample> samples) {
  public static final Footprints NONE = new Footprints(List.of());

  /** A shorter run shows little but the start. */
  private static final Duration WORTH_PRINTING = Duration.ofMinutes(5);

  private static final int PRINTED_PERIODS = 12;

  /** What is measured. Memory is the resident size, and disk the size of the data folder. */
  public enum Resource {
    MEMORY_MB,
    DISK_MB,
    THREADS,
    OPEN_FILES;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One running node at one moment. */
  public record Sample(long atNanos, String role, String node, Map<Resource, Long> amounts) {}

  /** By names such as {@code disk_mb storage}: the largest of the role's nodes in each period. */
  SortedMap<String, long[]> peaksByRole() {
    return peaks(Sample::role, PRINTED_PERIODS);
  }

  /** A period in which a node was down throughout has a peak of 0. */
  SortedMap<String, long[]> peaks(Function<Sample, String> group, int periods) {
    SortedMap<String, long[]> series = new TreeMap<>();
    for (Sample sample : samples) {
      int period = (int) (sample.atNanos() * periods / (spanNanos() + 1));
      for (var amount : sample.amounts().entrySet()) {
        String name = amount.getKey() + " " + group.apply(sample);
        long[] peaks = series.computeIfAbsent(name, _ -> new long[periods]);
        peaks[period] = Math.max(peaks[period], amount.getValue());
      }
    }
    return series;
  }

  private long spanNanos() {
    return samples.isEmpty() ? 0 : samples.getLast().atNanos();
  }

  /** A table of {@link #peaksByRole}, or nothing for a short run. */
  String table() {
    if (spanNanos() < WORTH_PRINTING.toNanos()) {
      return "";
    }
    long seconds = Duration.ofNanos(spanNanos() / PRINTED_PERIODS).toSeconds();
    StringBuilder text =
        new StringBuilder("The most that one node used, in each " + seconds + " s:\n");
    for (var series : peaksByRole().entrySet()) {
      text.append("%-22s".formatted(series.getKey()));
      for (long peak : series.getValue()) {
        text.append(" %5d".formatted(peak));
      }
      text.append('\n');
    }
    return text.toString();
  }
}
