package dev.rangefence.cli.data;

import java.time.Duration;
import java.util.Locale;

/** Counts the keys of a bulk job, and reports them on standard error once a second. */
public final class Progress {
  private static final long REPORT_NANOS = Duration.ofSeconds(1).toNanos();

  private final String verb;
  private final long totalKeys;
  private final long startNanos = System.nanoTime();
  private long reportedNanos = startNanos;
  private long firstNanos = startNanos;
  private long keys;
  private long bytes;
  private long skippedKeys;
  private double doneShare;
  private double ownShare = 1;

  /** A {@code totalKeys} of 0 means that it is not known. */
  public Progress(String verb, long totalKeys) {
    this.verb = verb;
    this.totalKeys = totalKeys;
  }

  /** For a job that knows how far it is, but not how many keys it has. The whole is 1. */
  public synchronized void advance(double share) {
    doneShare += share;
  }

  /** Another process does this share of the whole. If it is negative, this one takes it back. */
  public synchronized void leaveToOthers(double share) {
    ownShare -= share;
  }

  /** An earlier run has done these, so they say nothing of the pace. */
  synchronized void skip(long count) {
    keys += count;
    skippedKeys += count;
  }

  /** These will be counted again. */
  synchronized void takeBack(long count, long valueBytes) {
    keys -= count;
    bytes -= valueBytes;
  }

  public void add(int valueBytes) {
    add(1, valueBytes);
  }

  /** For many keys at once, since threads would queue here for each. */
  public synchronized void add(long count, long valueBytes) {
    firstNanos = keys == skippedKeys ? System.nanoTime() : firstNanos;
    keys += count;
    bytes += valueBytes;
    if (System.nanoTime() - reportedNanos >= REPORT_NANOS) {
      report();
    }
  }

  public synchronized void report() {
    report(totalKeys > keys ? String.format(Locale.ROOT, " of %,d", totalKeys) : "", outlook());
  }

  private String outlook() {
    double done = totalKeys > 0 ? keys - skippedKeys : doneShare;
    double whole = totalKeys > 0 ? totalKeys : ownShare;
    double left = totalKeys > 0 ? totalKeys - keys : ownShare - doneShare;
    if (done <= 0 || left <= 0) {
      return "";
    }
    long seconds = (long) Math.ceil((System.nanoTime() - firstNanos) / 1e9 * left / done);
    return String.format(
        Locale.ROOT,
        " (%d%%, about %s left)",
        (int) (100 * (1 - left / whole)),
        seconds < 120 ? seconds + " s" : seconds / 60 + " min");
  }

  /** The last report of a job that has succeeded. The total may have counted a key twice. */
  public synchronized void finish() {
    report("", "");
  }

  private void report(String ofTotal, String outlook) {
    reportedNanos = System.nanoTime();
    double seconds = (reportedNanos - startNanos) / 1e9;
    System.err.printf(
        Locale.ROOT,
        "%s %,d%s keys, %.1f MB, in %.1f s%s%n",
        verb,
        keys,
        ofTotal,
        bytes / 1e6,
        seconds,
        outlook);
  }
}
