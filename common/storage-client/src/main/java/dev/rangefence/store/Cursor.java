package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import org.jspecify.annotations.Nullable;

/** What is left of a scan: the keys in {@code interval} that sort above {@code after}. */
public record Cursor(Interval interval, @Nullable Key after) {
  public Cursor {
    if (after != null && after.position() != interval.first()) {
      throw new IllegalArgumentException("a cursor's interval starts at the key it has passed");
    }
  }

  public static Cursor over(Interval interval) {
    return new Cursor(interval, null);
  }

  /** What is left once {@code key} has been read. */
  public Cursor past(Key key) {
    return new Cursor(new Interval(key.position(), interval.last()), key);
  }

  /** What is left once every key up to {@code position} has been read, or null if nothing is. */
  public @Nullable Cursor beyond(long position) {
    return position >= interval.last() ? null : over(new Interval(position + 1, interval.last()));
  }
}
