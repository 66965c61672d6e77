package dev.rangefence.client;

import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of one server's clocks: their last reading, and when that arrived.
 *
 * <p>The reading was taken before it arrived, and the server's clocks run at least nine tenths as
 * fast as the client's. So they reach a {@link Deadline} from here no later than the client's clock
 * reaches the time that it stands for (C10). Only the last reading counts: an earlier one may be
 * from before the server was suspended.
 */
final class ServerClock {
  /**
   * With a reading this many times as old as the time left, three tenths of that time go to drift.
   */
  private static final int MAX_AGE_FACTOR = 2;

  private Reply.@Nullable Time reading;
  private long heardNanos;

  void heard(Reply.Time time, long nowNanos) {
    reading = time;
    heardNanos = nowNanos;
  }

  /** Translates a time of the client's clock, or returns null if a newer reading is needed. */
  @Nullable Deadline deadline(long untilNanos, long nowNanos) {
    if (reading == null || (nowNanos - heardNanos) / MAX_AGE_FACTOR > untilNanos - nowNanos) {
      return null;
    }
    long aheadNanos = (untilNanos - heardNanos) / 10 * 9;
    return new Deadline(
        reading.nanos() + aheadNanos, reading.wallMillis() + aheadNanos / 1_000_000);
  }
}
