package dev.rangefence.cache.owner;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The ranges whose guards storage has refused, in line for fresh tokens (G6). They go a few at a
 * time, so that a range with a waiting write, which skips the line, finds the controllers and
 * storage idle. One loop only.
 */
final class LostGuards {
  private static final int RANGES_PER_STEP = 64;
  private static final Duration STEP = Duration.ofMillis(100);

  private final Loop loop;
  private final Consumer<HeldRange> askForToken;

  /** A range joins once for each time that its guard went in. */
  private final Queue<HeldRange> line = new ArrayDeque<>();

  private boolean stepping;

  LostGuards(Loop loop, Consumer<HeldRange> askForToken) {
    this.loop = loop;
    this.askForToken = askForToken;
  }

  void add(List<HeldRange> ranges) {
    line.addAll(ranges);
    if (!stepping) {
      step();
    }
  }

  private void step() {
    stepping = !line.isEmpty();
    for (int i = 0; i < RANGES_PER_STEP && !line.isEmpty(); i++) {
      askForToken.accept(line.remove());
    }
    if (stepping) {
      loop.schedule(STEP, this::step);
    }
  }
}
