package dev.rangefence.controller;

import dev.rangefence.controller.leader.Leader;
import dev.rangefence.core.internal.Backoff;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Makes a leader give way when it hears no cache server. Its links to them may be cut, or its
 * address may lead to another process now, while its links to the other controllers live on.
 *
 * <p>From here that looks like the death of every server. So the wait doubles each time, until a
 * server is seen again, and controllers without servers seldom pass the lead around.
 */
final class IsolationWatch {
  private final Backoff waits = new Backoff(Duration.ofSeconds(6), Duration.ofHours(1));
  private Duration wait = Duration.ofNanos(waits.nextNanos());
  private int seconds;

  /** A cache server has connected here, or has joined through any controller. */
  void onReached() {
    waits.reset();
    waitAnew();
  }

  void onSecond(@Nullable Leader leader) {
    if (leader == null || !leader.hearsNoServer()) {
      seconds = 0;
    } else if (++seconds >= wait.toSeconds()) {
      waitAnew();
      leader.abdicate("this controller hears no cache server");
    }
  }

  private void waitAnew() {
    seconds = 0;
    wait = Duration.ofNanos(waits.nextNanos());
  }
}
