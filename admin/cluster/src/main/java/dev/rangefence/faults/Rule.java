package dev.rangefence.faults;

import java.time.Duration;
import java.util.Locale;

/**
 * A fault on all bytes that travel from one party to another, whichever of them opened the
 * connection. Each end is a node's name, a role's label, or {@code all}.
 *
 * @param delayNanos for a throttle, the time that each byte takes
 */
public record Rule(Effect effect, String from, String to, long delayNanos) {
  /** Where several rules apply to the same bytes, the last of these wins. */
  public enum Effect {
    THROTTLE,
    DELAY,
    HOLD,
    CUT
  }

  public Rule {
    if (delayNanos < 0) {
      throw new IllegalArgumentException("a delay cannot be negative");
    }
  }

  /** Delivers everything in order, but late. */
  public static Rule delay(String from, String to, Duration delay) {
    return new Rule(Effect.DELAY, from, to, delay.toNanos());
  }

  /** Delivers everything in order, at a rate that all throttled connections share. */
  public static Rule throttle(String from, String to, long bytesPerSecond) {
    return new Rule(Effect.THROTTLE, from, to, Duration.ofSeconds(1).toNanos() / bytesPerSecond);
  }

  /** Keeps the bytes, and delivers them at the heal even if their sender has closed or died. */
  public static Rule hold(String from, String to) {
    return new Rule(Effect.HOLD, from, to, 0);
  }

  /** Drops the bytes and tells nobody. A connection that lost some is closed at the heal. */
  public static Rule cut(String from, String to) {
    return new Rule(Effect.CUT, from, to, 0);
  }

  /** The same fault in the other direction. */
  public Rule reversed() {
    return new Rule(effect, to, from, delayNanos);
  }

  boolean appliesTo(Party sender, Party receiver) {
    return sender.is(from) && receiver.is(to);
  }

  @Override
  public String toString() {
    String link = effect.name().toLowerCase(Locale.ROOT) + " " + from + " to " + to;
    return switch (effect) {
      case THROTTLE -> link + " to %.1f MB/s".formatted(1000.0 / delayNanos);
      case DELAY -> link + " by " + delayNanos / 1_000_000 + " ms";
      case HOLD, CUT -> link;
    };
  }
}
