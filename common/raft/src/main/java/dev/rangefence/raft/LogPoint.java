package dev.rangefence.raft;

import java.util.Comparator;

/** An entry of a log, ordered as Raft orders candidates: by term, then by index. */
public record LogPoint(long term, long index) implements Comparable<LogPoint> {
  public static final LogPoint START = new LogPoint(0, 0);

  private static final Comparator<LogPoint> ORDER =
      Comparator.comparingLong(LogPoint::term).thenComparingLong(LogPoint::index);

  @Override
  public int compareTo(LogPoint other) {
    return ORDER.compare(this, other);
  }

  public boolean reaches(LogPoint other) {
    return compareTo(other) >= 0;
  }

  public LogPoint max(LogPoint other) {
    return reaches(other) ? this : other;
  }
}
