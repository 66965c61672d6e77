package dev.rangefence.front;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Register;
import dev.rangefence.store.Stored;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The two steps by which a database becomes the one that a cluster reads (F15). For any thread.
 *
 * <p>No lease and no miss outlasts a {@link Reading} by a term. So once a reading has shown a run
 * and {@link #SETTLING} has passed, nobody answers from another, and that run may take writes. It
 * does not matter which servers are alive, or what they can reach.
 */
final class PrimaryRecord {
  /** A term, and some for the clocks' drift. */
  static final Duration SETTLING = Duration.ofMillis(2300);

  private static final int TIMEOUT_SECONDS = 10;

  /**
   * What the cluster's key held at some time after these readings of both clocks.
   *
   * @param firstNanos a time by which it already held that
   */
  record Reading(
      long cluster,
      Stored stored,
      @Nullable Recorded recorded,
      long nanos,
      long wallMillis,
      long firstNanos) {}

  private final Clock clock;
  private volatile @Nullable Register register;
  private volatile @Nullable Reading latest;

  PrimaryRecord(Clock clock) {
    this.clock = clock;
  }

  synchronized void use(Register next) {
    register = next;
    latest = null;
  }

  Reading read() throws SQLException {
    Register key = register;
    ClusterId cluster = key == null ? null : key.cluster();
    if (key == null || cluster == null) {
      throw Session.unavailable("this server has yet to join a cluster that fronts tables");
    }
    long nanos = clock.nanos();
    long wallMillis = clock.wallMillis();
    return note(cluster.random(), await(key.read()), nanos, wallMillis);
  }

  private synchronized Reading note(long cluster, Stored stored, long nanos, long wallMillis) {
    Reading last = latest;
    Reading reading =
        new Reading(
            cluster,
            stored,
            Recorded.in(stored.value(), cluster).orElse(null),
            nanos,
            wallMillis,
            last != null && last.stored().equals(stored) ? last.firstNanos() : clock.nanos());
    if (last == null || nanos - last.nanos() >= 0) {
      latest = reading;
    }
    return reading;
  }

  /** One that began less than a term ago. A suspended machine stops one of the clocks. */
  @Nullable Reading recent() {
    Reading last = latest;
    return last != null
            && clock.nanos() - last.nanos() < FrontedStore.USABLE_TERM.toNanos()
            && clock.wallMillis() - last.wallMillis() < FrontedStore.USABLE_TERM.toMillis()
        ? last
        : null;
  }

  /** Records this database, unless the key has changed. Returns what it holds afterwards. */
  Reading replace(Reading before, Connection database, Sight sight, String host)
      throws SQLException {
    Recorded former = before.recorded();
    if (sight.hasFence()) {
      call(
          database,
          "nominate(?, ?)",
          before.cluster(),
          former == null ? sight.run() : former.run());
    }
    Recorded next =
        new Recorded(
            before.cluster(),
            sight.run(),
            requireNonNull(sight.lineage()),
            host,
            former == null ? host : former.host());
    await(requireNonNull(register).replace(before.stored().version(), next.toBytes()));
    return read();
  }

  /** Lets the database take writes, once it has been the recorded one for long enough. */
  void release(Connection database, Sight sight, Succession.Wait wait)
      throws SQLException, InterruptedException {
    while (true) {
      Reading reading = read();
      Recorded recorded = reading.recorded();
      if (recorded == null || recorded.run() != sight.run()) {
        throw Session.unavailable("the cluster has recorded another database meanwhile");
      }
      Duration left = SETTLING.minusNanos(reading.nanos() - reading.firstNanos());
      if (!left.isPositive()) {
        call(database, "release_to(?, ?)", reading.cluster(), recorded.lineage());
        return;
      }
      wait.sleep(left);
    }
  }

  private static void call(Connection database, String routine, long first, long second)
      throws SQLException {
    try (PreparedStatement statement =
        database.prepareStatement(Session.writing("rangefence_front." + routine))) {
      statement.setLong(1, first);
      statement.setLong(2, second);
      statement.execute();
    }
  }

  private static <T> T await(CompletableFuture<T> call) throws SQLException {
    try {
      return call.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      SQLException failure =
          Session.unavailable(
              "the cluster's record of the primary is out of reach: "
                  + Objects.requireNonNullElse(Causes.unwrap(e).getMessage(), "no answer"));
      failure.initCause(e);
      throw failure;
    }
  }
}
