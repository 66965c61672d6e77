package dev.rangefence.control.lease;

import dev.rangefence.core.codec.AtMost;
import java.time.Duration;
import java.util.List;

/**
 * A server's work since its last report, in key operations a second. Its size is bounded however
 * many ranges the server has: each list keeps its largest entries, largest first.
 */
public record LoadReport(
    float total,
    @AtMost(MAX_RANGES) List<RangeLoad> ranges,
    @AtMost(MAX_HOT) List<PositionLoad> hot,
    @AtMost(MAX_HOT) List<Complaint> complaints) {
  public static final int MAX_RANGES = 512;
  public static final int MAX_HOT = 8;
  public static final LoadReport IDLE = new LoadReport(0, List.of(), List.of(), List.of());

  /** The load of the range that holds {@code median}, about half of which lies below that. */
  public record RangeLoad(long median, float load) {}

  public record PositionLoad(long position, float load) {}

  /**
   * Reads that came here because their clients could not reach {@code server} (L8). A server whose
   * links are slow names itself, with more than all of its load.
   */
  public record Complaint(long server, float load) {
    /** Names no server: the load is what the reporter has itself refused for overload. */
    public static final long OF_OVERLOAD = -1;

    /** Names no server: the load is the reporter's {@linkplain #lag lag}, in seconds. */
    public static final long OF_LAG = -2;
  }

  /**
   * About how long messages have waited for the server's slowest loop. Zero if it has kept up, or
   * is of a release before 0.6.
   */
  public Duration lag() {
    for (Complaint complaint : complaints) {
      if (complaint.server() == Complaint.OF_LAG) {
        return Duration.ofNanos((long) (complaint.load() * 1e9));
      }
    }
    return Duration.ZERO;
  }

  /** Whether the server has refused anything for overload. */
  public boolean isShedding() {
    return complaints.stream().anyMatch(complaint -> complaint.server() == Complaint.OF_OVERLOAD);
  }
}
