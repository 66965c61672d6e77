package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the loops of one server share about their reads from storage. From any thread. */
public final class ReadWindows {
  private final Clock clock;
  private final Map<Integer, ReadWindow> byGroup = new ConcurrentHashMap<>();
  private volatile long overloadedUntilNanos;
  private volatile long lastAnswerNanos;

  public ReadWindows(Clock clock) {
    this.clock = clock;
    this.overloadedUntilNanos = clock.nanos();
  }

  public ReadWindow of(int group) {
    return byGroup.computeIfAbsent(group, _ -> new ReadWindow(clock));
  }

  /** False if no group is overloaded, which spares a miss the search for its own. */
  public boolean mayBeOverloaded(long nowNanos) {
    return overloadedUntilNanos - nowNanos > 0;
  }

  /** Storage has answered a read, or refused it. */
  void noteAnswer() {
    lastAnswerNanos = clock.nanos();
  }

  long lastAnswerNanos() {
    return lastAnswerNanos;
  }

  void noteOverload(long nowNanos) {
    overloadedUntilNanos = nowNanos + ReadWindow.OVERLOAD_NANOS;
  }
}
