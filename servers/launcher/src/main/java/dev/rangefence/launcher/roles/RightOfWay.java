package dev.rangefence.launcher.roles;

import static dev.rangefence.launcher.roles.ThreadPriorities.PATIENT;
import static dev.rangefence.launcher.roles.ThreadPriorities.SPARE;
import static dev.rangefence.launcher.roles.ThreadPriorities.USUAL;
import static dev.rangefence.launcher.roles.ThreadPriorities.YIELDING;

import dev.rangefence.launcher.roles.ThreadPriorities.Terms;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cache server's other threads give way to its loops. At their full share, each
 * compilation holds hits up for milliseconds, and compilations trickle in for many minutes. But on
 * full cores, compilers that give way get no time, and the code stays slow. So they give way only
 * while some core has time to spare.
 *
 * <p>Without privilege a thread's rank can only be lowered. They then give way for good, but by
 * less, and not before the server is warm.
 */
final class RightOfWay {
  private static final Pattern BULK = Pattern.compile("(C2 Compiler|ZWorker|ZDirector).*");
  private static final double LEAST_BUSY = 0.05;
  private static final double LEAST_SPARE = 0.2;
  private static final int PERIODS_OF_WORK = 20;
  private static final int PERIODS_OF_WORK_IF_FOR_GOOD = 120;

  private final boolean reversible;
  private long periodsOfWork;
  private boolean givingWay;

  /**
   * @param reversible whether the system lets this process raise a rank that it has lowered
   */
  RightOfWay(boolean reversible) {
    this.reversible = reversible;
  }

  /**
   * Takes two shares of the period that has ended, and returns whether the terms have changed.
   *
   * @param loopRan of the busiest loop
   * @param spare of the least busy core
   */
  boolean review(double loopRan, double spare) {
    boolean before = givingWay;
    periodsOfWork += loopRan > LEAST_BUSY ? 1 : 0;
    boolean warm = periodsOfWork >= (reversible ? PERIODS_OF_WORK : PERIODS_OF_WORK_IF_FOR_GOOD);
    givingWay = (before && !reversible) || (warm && spare > LEAST_SPARE);
    return givingWay != before;
  }

  /**
   * Null leaves the thread as it is. Only compilers go so low that they may get no time at all,
   * since the other threads seldom wait for them.
   */
  @Nullable Terms termsOf(String threadName) {
    if (threadName.contains("Compiler") && givingWay && reversible) {
      return SPARE;
    } else if (threadName.startsWith("C1 Compiler")) {
      return PATIENT;
    } else if (BULK.matcher(threadName).matches()) {
      return givingWay ? YIELDING : PATIENT;
    } else if (threadName.equals(ThreadPriorities.THREAD)) {
      return givingWay && reversible ? YIELDING : USUAL;
    }
    return null;
  }
}
