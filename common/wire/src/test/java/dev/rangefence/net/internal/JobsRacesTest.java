package dev.rangefence.net.internal;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.testkit.Races;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A socket reports only edges, so a job that misses one would leave its bytes unread for good. */
final class JobsRacesTest {
  @Test
  void eachEventIsFollowedByAWholeRunAndNoTwoRunsOverlap() {
    Races.explore(() -> {
      Jobs jobs = Races.shared(new Jobs());
      AtomicInteger unread = new AtomicInteger();
      AtomicInteger readers = new AtomicInteger();
      Jobs.Job read =
          new Jobs.Job(() -> {
            require(readers.incrementAndGet() == 1, "one thread reads");
            unread.set(0);
            readers.decrementAndGet();
          });
      Runnable hand =
          () -> {
            unread.incrementAndGet();
            jobs.add(read);
            workOff(jobs);
          };

      Races.run(hand, hand, () -> workOff(jobs));

      require(unread.get() == 0 && jobs.waiting() == 0, "all has been read");
    });
  }

  private static void workOff(Jobs jobs) {
    for (boolean more = true; more; ) {
      more = jobs.runOne();
    }
  }
}
