package dev.rangefence.bench.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long some operations took. One that failed or timed out counts as infinitely slow. */
public final class Latencies {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);
  @JsonProperty private long failed;

  @JsonCreator
  static Latencies decode(
      @JsonProperty("histogram") byte[] histogram, @JsonProperty("failed") long failed)
      throws DataFormatException {
    var latencies = new Latencies();
    latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(histogram), 0));
    latencies.failed = failed;
    return latencies;
  }

  @JsonProperty("histogram")
  byte[] encode() {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
  }

  public void record(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1000);
  }

  public void fail(long count) {
    failed += count;
  }

  public void add(Latencies other) {
    micros.add(other.micros);
    failed += other.failed;
  }

  public long answered() {
    return micros.getTotalCount();
  }

  public long failed() {
    return failed;
  }

  public double longestAnsweredMillis() {
    return micros.getMaxValue() / 1000.0;
  }

  long slowerThan(double millis) {
    return failed + answered() - micros.getCountBetweenValues(0, (long) (millis * 1000));
  }

  /** The percentile, such as 99.9, among answered and failed alike; not a number if none. */
  public double millisAt(double percentile) {
    if (answered() + failed == 0) {
      return Double.NaN;
    }
    double amongAnswered = percentile * (answered() + failed) / answered();
    return amongAnswered > 100
        ? Double.POSITIVE_INFINITY
        : micros.getValueAtPercentile(amongAnswered) / 1000.0;
  }
}
