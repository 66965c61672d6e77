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
  private long keys;
  private long bytes;
  private String share = "";

  /** A {@code totalKeys} of 0 means that it is not known. */
  public Progress(String verb, long totalKeys) {
    this.verb = verb;
    this.totalKeys = totalKeys;
  }

  /** For a job that knows how far it is, but not how many keys it has. */
  public synchronized void setPercent(int percent) {
    share = " (" + percent + "%)";
  }

  public synchronized void add(int valueBytes) {
    keys++;
    bytes += valueBytes;
    if (System.nanoTime() - reportedNanos >= REPORT_NANOS) {
      report();
    }
  }

  public synchronized void report() {
    report(totalKeys > keys ? String.format(Locale.ROOT, " of %,d", totalKeys) : "");
  }

  /** The last report of a job that has succeeded. The total may have counted a key twice. */
  synchronized void finish() {
    report("");
  }

  private void report(String ofTotal) {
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
        share);
  }
}
