package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore.Owners;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;

/**
 * A thread that takes the relay's {@link Seat} whenever it may, runs {@link Rounds}, and opens
 * generations (F8). It gives the seat up when its server stops being a working member.
 */
final class Relay implements AutoCloseable {
  private static final Logger LOG = Log.named(Relay.class.getName());
  private static final long PAUSE_MILLIS = 250;

  /** Nobody relays for schemas that 0.4.0 made, so their writers would wait in vain. */
  private static final String CLOSE_OUTDATED =
      """
      do $$ begin
        set local search_path = rangefence_guard, pg_temp;
        if exists (select from pg_event_trigger where evtfoid = to_regproc('rangefence_guard.after_ddl')) then
          perform close_generation() where pg_try_advisory_xact_lock(1380339200, 1);
        end if;
      end $$
      """;

  private final Session session;
  private final Succession succession;
  private final Owners owners;
  private final Thread thread;
  private String lastFailure = "";

  Relay(DataSource source, Succession succession, Owners owners) {
    this.succession = succession;
    this.session = new Session(source);
    this.owners = owners;
    this.thread = Thread.ofPlatform().name("front-relay").daemon().start(this::run);
  }

  private void run() {
    try {
      while (true) {
        try (session) {
          sit();
        } catch (SQLException e) {
          report(e);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (InterruptedException closed) {
      // The session has ended, and its locks with it.
    }
  }

  private void sit() throws SQLException, InterruptedException {
    ClusterId cluster = owners.cluster();
    Seat seat = new Seat(session, owners);
    while (cluster != null && cluster.equals(owners.cluster())) {
      succession.confirm(session);
      // The database frees the seat of a process that is paused or cut off.
      session.run("set idle_session_timeout = '1500ms'");
      if (Schemas.isOutdated(session)) {
        session.run(CLOSE_OUTDATED);
      } else if (seat.take(cluster)) {
        LOG.log(Level.INFO, "this server is now the relay for the fronted tables");
        lastFailure = "";
        relay(cluster, new Rounds(session, owners, cluster));
        return;
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private void relay(ClusterId cluster, Rounds rounds) throws SQLException, InterruptedException {
    CompletableFuture<Optional<String>> trouble = owners.trouble();
    long tendNanos = System.nanoTime();
    while (cluster.equals(owners.cluster()) && !Thread.currentThread().isInterrupted()) {
      if (succession.isAstray(session)) {
        return;
      }
      rounds.turn();
      if (trouble.isDone() && System.nanoTime() - tendNanos >= 0) {
        session.run(
            "select rangefence_front.tend(?, ?)",
            cluster.random(),
            trouble.resultNow().orElse(null));
        trouble = owners.trouble();
        tendNanos = System.nanoTime() + MILLISECONDS.toNanos(PAUSE_MILLIS);
      }
    }
  }

  private void report(SQLException error) {
    String failure = Session.describe(error);
    if (!failure.equals(lastFailure) && !Session.lacksSchema(error)) {
      LOG.log(Level.WARNING, "this server cannot relay for the fronted tables: " + failure);
    }
    lastFailure = failure;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
