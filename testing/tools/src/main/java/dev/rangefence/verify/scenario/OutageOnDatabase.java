package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Timer;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Outcome;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.RecordedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is promised on PostgreSQL during one outage of the controllers (H7, H8). No write commits,
 * and those that come after its first moment are refused. No read is answered once the terms are
 * over.
 */
final class OutageOnDatabase {
  /** By now each cache server has noticed the silence. */
  private static final Duration NOTICED = Duration.ofSeconds(1);

  private static final Duration BRIEF = Duration.ofSeconds(2);
  private static final int WRITTEN_KEYS = 64;
  private static final int COLD_KEYS = 4096;

  private final Run run;
  private final List<Timer> reads;
  private final List<Key> brief;
  private Timer writes = Timer.NONE;
  private long struckNanos;
  private long backNanos;

  /** Begins to read {@code watched}, keys that are cached, and keys that were never asked for. */
  OutageOnDatabase(Run run, List<Key> watched) {
    List<Key> written =
        Stream.concat(watched.stream(), run.newKeys("quiet").limit(WRITTEN_KEYS)).toList();
    List<Key> cold = run.newKeys("cold").limit(COLD_KEYS).toList();
    written.forEach(key -> QuietKeys.write(run, key));
    Load load = run.load();
    this.run = run;
    this.brief = run.newKeys("brief").limit(COLD_KEYS).toList();
    this.reads =
        List.of(
            load.stream(200, written, (sender, key) -> load.read(sender, List.of(key))),
            load.stream(50, cold, (sender, key) -> load.read(sender, List.of(key))));
  }

  /** The last controller has just stopped. */
  void onStruck() {
    struckNanos = run.recorder().nanos();
    writes = run.load().stream(20, brief, OutageOnDatabase::writeBriefly);
  }

  /** The load's own writes have so much time that they can outwait a short outage. */
  private static void writeBriefly(RecordedClient sender, Key key) {
    Condition always = Condition.always();
    sender
        .recorder()
        .put(
            sender.name(),
            key,
            100,
            always,
            value -> sender.client().write(key, value, always, BRIEF));
  }

  /** Writes need the controllers, so the 30 s of promise 4 count from here. */
  void repair(String text, Runnable action) {
    run.load().cancel(writes);
    backNanos = run.repair(text, action);
  }

  void expect(String what) {
    reads.forEach(run.load()::cancel);
    RecentOperations late =
        RecentOperations.since(run.recorder(), struckNanos + ControllerOutage.TERMS_OVER.toNanos())
            .reads()
            .where(read -> read.startNanos() < backNanos);
    RecentOperations ended = late.where(read -> read.endNanos() < backNanos);
    long answered = ended.operations().size() - ended.failures();
    run.expect(
        what + "no read is answered once the terms are over",
        answered == 0 && !late.operations().isEmpty(),
        answered + " of " + late.operations().size() + " were");

    RecentOperations during =
        RecentOperations.since(run.recorder(), struckNanos)
            .writes()
            .where(write -> write.endNanos() < backNanos);
    int committed = during.where(Operation::isCommit).operations().size();
    run.expect(
        what + "no write is acknowledged",
        committed == 0 && !during.operations().isEmpty(),
        committed + " of " + during.operations().size() + " were");

    RecentOperations later =
        during.where(write -> write.startNanos() > struckNanos + NOTICED.toNanos());
    int unknown = later.where(write -> write.outcome() == Outcome.UNKNOWN).operations().size();
    run.expect(
        what + "after a second, writes are refused and none is left unknown",
        unknown == 0 && !later.operations().isEmpty(),
        unknown + " of " + later.operations().size() + " unknown");
  }
}
