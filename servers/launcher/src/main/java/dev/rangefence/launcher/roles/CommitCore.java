package dev.rangefence.launcher.roles;

import java.util.Comparator;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides whether the threads that a commit passes share one core. Left alone, Linux wakes each of
 * them on whichever core is idle, where neither its code nor the entry is cached, and that costs a
 * quarter of a commit's CPU.
 *
 * <p>They share a core only while they fit on it and nobody else needs it. Nodes on one machine
 * cannot know each other's choices, so they try at random times, and more rarely after each failure.
 */
final class CommitCore {
  static final int NONE = -1;

  private static final double LEAST_BUSY = 0.05;
  private static final double MOST_TO_SETTLE = 0.85;

  /** Of the shared core, for these threads and all others of their rank together. */
  private static final double FULL = 0.85;

  private static final double OTHERS_TO_LEAVE = 0.3;
  private static final int FIRST_PAUSE_PERIODS = 8;
  private static final int LONGEST_PAUSE_PERIODS = 128;
  private static final int PERIODS_OF_SUCCESS = 16;

  private final RandomGenerator random;
  private int home = NONE;
  private int lastGoodHome = NONE;
  private int pausePeriods = FIRST_PAUSE_PERIODS;
  private int periods;

  CommitCore(RandomGenerator random) {
    this.random = random;
    this.periods = random.nextInt(pausePeriods);
  }

  /**
   * Takes shares of the period that has ended, and returns the core for the next, or {@link #NONE}.
   *
   * @param ran what the threads had together
   * @param taken by core that the process may use, what was not left for threads of a lower rank
   */
  int after(double ran, Map<Integer, Double> taken) {
    if (home != NONE) {
      stayOrLeave(ran, taken.getOrDefault(home, 1.0));
    } else if (ran > LEAST_BUSY && ran < MOST_TO_SETTLE && taken.size() > 1 && --periods < 0) {
      settle(taken);
    }
    return home;
  }

  private void stayOrLeave(double ran, double taken) {
    boolean crowded = taken - ran > OTHERS_TO_LEAVE;
    if (crowded || taken > FULL) {
      home = NONE;
      lastGoodHome = crowded ? NONE : lastGoodHome;
      periods = 1 + random.nextInt(pausePeriods);
      pausePeriods = Math.min(2 * pausePeriods, LONGEST_PAUSE_PERIODS);
    } else if (++periods >= PERIODS_OF_SUCCESS) {
      periods = 0;
      lastGoodHome = home;
      pausePeriods = FIRST_PAUSE_PERIODS;
    }
  }

  private void settle(Map<Integer, Double> taken) {
    int core =
        taken.containsKey(lastGoodHome)
            ? lastGoodHome
            : taken.keySet().stream().min(Comparator.comparing(taken::get)).orElseThrow();
    if (taken.getOrDefault(core, 1.0) < FULL) {
      home = core;
      periods = 0;
    }
  }
}
