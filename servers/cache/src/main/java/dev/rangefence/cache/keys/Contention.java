package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Clock;

/**
 * Knows which positions keep spoiling snapshots, while so many do that it costs the server dearly.
 * It goes by the pauses that readers ask for (S5), each of which stands for two further rounds. Any
 * thread.
 */
final class Contention {
  /** A window is about a quarter of a second. */
  private static final int WINDOW_SHIFT = 28;

  /**
   * So many pauses for each loop in one window are costly: their further rounds take about a tenth
   * of the loop's time.
   */
  static final int COSTLY_PAUSES = 256;

  /**
   * Bursts halve the pauses. So once they have begun, the threshold is divided by this, or they
   * would end themselves.
   */
  private static final int STILL_COSTLY_SHARE = 2;

  private static final int PLACES = 1 << 14;

  private final Clock clock;
  private final long startNanos;
  private final int costlyPauses;

  /** The position that was last paused in each place, and in which window. */
  private final long[] positions = new long[PLACES];

  private final long[] windows = new long[PLACES];

  private long window;
  private int pauses;

  /** The first window in which pauses no longer count as costly. */
  private volatile long calmWindow;

  Contention(Clock clock, int loops) {
    this.clock = clock;
    this.startNanos = clock.nanos();
    this.costlyPauses = COSTLY_PAUSES * loops;
  }

  synchronized void notePause(long[] paused) {
    long now = currentWindow();
    pauses = now == window ? pauses + 1 : 1;
    window = now;
    if (pauses >= (now < calmWindow ? costlyPauses / STILL_COSTLY_SHARE : costlyPauses)) {
      calmWindow = now + 2;
    }
    for (long position : paused) {
      positions[placeOf(position)] = position;
      windows[placeOf(position)] = now;
    }
  }

  boolean isContended(long position) {
    long now = currentWindow();
    return now < calmWindow && wasPausedSince(position, now - 1);
  }

  private synchronized boolean wasPausedSince(long position, long firstWindow) {
    return positions[placeOf(position)] == position && windows[placeOf(position)] >= firstWindow;
  }

  private long currentWindow() {
    return (clock.nanos() - startNanos) >> WINDOW_SHIFT;
  }

  private static int placeOf(long position) {
    return (int) position & (PLACES - 1);
  }
}
