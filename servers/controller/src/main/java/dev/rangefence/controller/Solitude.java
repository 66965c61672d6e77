package dev.rangefence.controller;

import dev.rangefence.controller.leader.Leader;
import org.jspecify.annotations.Nullable;

/**
 * Makes a leader give way when no cache server connects to it. Its address may lead to another
 * process now, while its links to the other controllers live on.
 *
 * <p>From here that looks like the death of every server. So the wait doubles each time, until a
 * server is seen again, and controllers without servers seldom pass the lead around.
 */
final class Solitude {
  private static final int FIRST_WAIT_SECONDS = 8;
  private static final int LONGEST_WAIT_SECONDS = 3600;

  private int waitSeconds = FIRST_WAIT_SECONDS;
  private int seconds;

  /** A cache server has connected here, or has joined through any controller. */
  void onReached() {
    waitSeconds = FIRST_WAIT_SECONDS;
    seconds = 0;
  }

  void onSecond(@Nullable Leader leader) {
    if (leader == null || !leader.awaitsAllServers()) {
      seconds = 0;
    } else if (++seconds >= waitSeconds) {
      seconds = 0;
      waitSeconds = Math.min(2 * waitSeconds, LONGEST_WAIT_SECONDS);
      leader.abdicate("no cache server connects to this controller");
    }
  }
}
