package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Sighting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds a named host that was promoted, or started on a copy of the files, while the admitted
 * primary runs on. As long as nobody writes it lacks nothing, so it would pass for a successor at
 * that primary's next restart. On the inspector's thread, which waits for no host.
 */
final class Trials {
  /** The leader reviews twice a second. */
  private static final int REVIEWS_BETWEEN_QUESTIONS = 4;

  /**
   * A primary that awaits no standby commits whoever has succeeded it, so a planned fail-over gets
   * 10 s in which to stop it.
   */
  private static final int SIGHTINGS_IN_A_FAIL_OVER = 5;

  private final Hosts hosts;
  private final Executor threads = task -> Thread.ofVirtual().name("postgres-trial").start(task);

  /** For each host, how many times in a row it was seen to be such a rival. */
  private final List<CompletableFuture<Integer>> sightings;

  private long watched;
  private long reviews;

  Trials(Hosts hosts) {
    this.hosts = hosts;
    this.sightings = new ArrayList<>(Collections.nCopies(hosts.count(), completedFuture(0)));
  }

  /** Says whether the primary in use should now make a commit that such a host lacks. */
  boolean review(long instance, Standing inUse, CommitMark mark, ClusterId id) {
    if (instance != watched) {
      watched = instance;
      Collections.fill(sightings, completedFuture(0));
    }
    if (hosts.count() == 1 || ++reviews % REVIEWS_BETWEEN_QUESTIONS != 0) {
      return false;
    }
    int excused = inUse.awaited() > 0 ? 0 : SIGHTINGS_IN_A_FAIL_OVER;
    boolean due = sightings.stream().anyMatch(seen -> seen.getNow(0) > excused);
    for (int i = 0; i < hosts.count(); i++) {
      int host = i;
      CompletableFuture<Integer> last = sightings.get(host);
      if (last.isDone()) {
        sightings.set(
            host,
            last.thenApplyAsync(n -> isRival(host, instance, inUse, mark, id) ? n + 1 : 0, threads)
                .exceptionally(_ -> 0));
      }
    }
    return due;
  }

  /** A dump is none: it is loaded on a named host to move there, which may take any time. */
  private boolean isRival(int host, long instance, Standing inUse, CommitMark mark, ClusterId id) {
    try (Connection connection = hosts.connectTo(host)) {
      SessionSettings.apply(connection);
      return Standing.of(connection).origin() == inUse.origin()
          && History.lookOnce(connection, id) instanceof Sighting.Instance found
          && found.id() != instance
          && History.compare(connection, found, mark).inLifeOf(mark).objection(mark) == null;
    } catch (SQLException downOrAStandby) {
      return false;
    }
  }
}
