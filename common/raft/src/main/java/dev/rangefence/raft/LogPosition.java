package dev.rangefence.raft;

import java.util.Comparator;

/** An entry of a log, ordered as Raft orders candidates: by term, then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition START = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  public LogPosition max(LogPosition other) {
    return reaches(other) ? this : other;
  }
}
