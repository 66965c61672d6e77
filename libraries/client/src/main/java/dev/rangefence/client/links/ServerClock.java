package dev.rangefence.client.links;

import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of one server's clocks: their last reading, and when that arrived.
 *
 * <p>The reading was taken before it arrived, and the server's clocks run at least nine tenths as
 * fast as the client's. So they reach a deadline from here no later than the client's clock reaches
 * the time that it stands for (C10). Only the last reading counts: an earlier one may be from
 * before the server was suspended.
 */
public final class ServerClock {
  /** With a reading this many times as old as the time left, 30% of that time goes to drift. */
  private static final int MAX_AGE_FACTOR = 2;

  private final Runnable ask;
  private @Nullable ServerTime reading;
  private long heardNanos;

  /** Takes the way to ask for a new reading. */
  ServerClock(Runnable ask) {
    this.ask = ask;
  }

  void heard(ServerTime time, long nowNanos) {
    reading = time;
    heardNanos = nowNanos;
  }

  /** Shows that this client was alive at the last reading (C14). There must be one. */
  public Request.Present presence() {
    return new Request.Present(Objects.requireNonNull(reading).nanos());
  }

  /**
   * Translates a time of the client's clock, or returns null until a newer reading has come. It
   * asks for one early, so that the writes of a busy link never wait.
   */
  public @Nullable ServerTime translate(long untilNanos, long nowNanos) {
    long ageNanos = nowNanos - heardNanos;
    long leftNanos = untilNanos - nowNanos;
    if (reading == null || ageNanos > leftNanos) {
      ask.run();
    }
    return reading == null || ageNanos / MAX_AGE_FACTOR > leftNanos
        ? null
        : reading.plusNanos((untilNanos - heardNanos) / 10 * 9);
  }
}
