package dev.rangefence.launcher.roles;

/**
 * Decides whether a serving loop stays on one core. When some other thread has its core for a
 * moment, Linux moves a loop to any core that is idle just then, which is often another loop's. The
 * two then queue behind each other for milliseconds.
 *
 * <p>A server cannot know what its neighbours have chosen. So a loop only settles where Linux has
 * been keeping it anyway, on a core that nobody else needs, and leaves as soon as somebody does.
 */
final class HomeCore {
  static final int NONE = -1;

  private static final double LEAST_BUSY = 0.05;
  private static final double OTHERS_TO_SETTLE = 0.08;
  private static final double OTHERS_TO_LEAVE = 0.18;

  /** A second reason to leave, since a container may be shown made-up figures for its cores. */
  private static final double WAITING_TO_LEAVE = 0.3;

  private static final int PERIODS_TO_SETTLE = 2;

  private int home = NONE;
  private int lastCore = NONE;
  private int quietPeriods;

  /**
   * What a loop met in one period, in shares of that period.
   *
   * @param core where it ran last
   * @param coreBusy how busy that core was with the loop and with others of its rank
   */
  record Period(int core, double ran, double waited, double coreBusy) {}

  /** The loop's core for the next period, or {@link #NONE} to leave that to the system. */
  int after(Period period) {
    double others = period.coreBusy() - period.ran();
    boolean crowded = others > OTHERS_TO_LEAVE || period.waited() > WAITING_TO_LEAVE;
    boolean quiet = !crowded && others < OTHERS_TO_SETTLE && period.ran() > LEAST_BUSY;
    quietPeriods = quiet && period.core() == lastCore ? quietPeriods + 1 : 0;
    lastCore = period.core();
    if (crowded) {
      home = NONE;
    } else if (quietPeriods == PERIODS_TO_SETTLE) {
      home = period.core();
    }
    return home;
  }
}
