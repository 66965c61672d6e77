package dev.rangefence.bench.groups;

import dev.rangefence.bench.deploy.Usage;
import dev.rangefence.client.WriteException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/**
 * Callers that ask one question after another, about the first so many users and tables, while one
 * of those users after another leaves a team and joins it again. Every answer is compared with the
 * realm's. Only a check that overlaps a change of its user may go by either state.
 */
final class Checking {
  static final Duration BETWEEN_CHANGES = Duration.ofMillis(50);

  /** A user is in the team, leaving, out, and joining. */
  private static final int STATES = 4;

  /** One run. The cores are those of the callers and of every server. */
  record Figures(
      double p50Micros,
      double p99Micros,
      double perSecond,
      double perCoreSecond,
      long answers,
      long gatewayCommands) {}

  private interface Asker {
    /** Returns the time that the answer took. */
    long ask(int caller) throws SQLException;
  }

  private final Realm realm;
  private final Catalogs catalogs;
  private final int users;
  private final int tables;
  private final AtomicIntegerArray steps;
  private final LongAdder wrong = new LongAdder();

  Checking(Realm realm, Catalogs catalogs, int users, int tables) {
    this.realm = realm;
    this.catalogs = catalogs;
    this.users = Math.min(users, realm.users());
    this.tables = Math.min(tables, realm.tables());
    this.steps = new AtomicIntegerArray(this.users);
  }

  long wrongAnswers() {
    return wrong.sum();
  }

  Figures check(int callers, Duration time)
      throws SQLException, WriteException, InterruptedException, ExecutionException {
    return run(callers, time, this::checkOnce);
  }

  Figures listAllVisible(Duration time)
      throws SQLException, WriteException, InterruptedException, ExecutionException {
    Set<String> all = realm.allTableIds();
    return run(
        1,
        time,
        _ -> {
          long startNanos = System.nanoTime();
          Set<String> visible = catalogs.visibleTo(Realm.AUDITOR);
          long nanos = System.nanoTime() - startNanos;
          wrong.add(visible.equals(all) ? 0 : 1);
          return nanos;
        });
  }

  private long checkOnce(int caller) throws SQLException {
    int user = ThreadLocalRandom.current().nextInt(users);
    int table = ThreadLocalRandom.current().nextInt(tables);
    Realm.Question question = realm.question(user, table);
    int step = steps.get(user);
    long startNanos = System.nanoTime();
    Optional<String> answer = catalogs.load(caller, question);
    long nanos = System.nanoTime() - startNanos;
    boolean inTeam = step % STATES == 0;
    boolean overlaps = step % 2 != 0 || steps.get(user) != step;
    boolean fits =
        answer.isPresent() == realm.allows(user, inTeam, table)
            || (overlaps && answer.isPresent() == realm.allows(user, !inTeam, table));
    if (!fits || (answer.isPresent() && !answer.get().equals(realm.properties(table)))) {
      wrong.increment();
    }
    return nanos;
  }

  private Figures run(int callers, Duration time, Asker asker)
      throws SQLException, WriteException, InterruptedException, ExecutionException {
    long cpuNanosBefore = cpuNanos();
    long startNanos = System.nanoTime();
    long endNanos = startNanos + time.toNanos();
    Histogram all = new Histogram(3);
    try (ExecutorService threads = Executors.newFixedThreadPool(callers)) {
      List<Future<Histogram>> each = new ArrayList<>();
      for (int i = 0; i < callers; i++) {
        int caller = i;
        each.add(threads.submit(() -> askUntil(endNanos, caller, asker)));
      }
      changeUntil(endNanos);
      for (Future<Histogram> nanos : each) {
        all.add(nanos.get());
      }
    }
    return new Figures(
        all.getValueAtPercentile(50) / 1e3,
        all.getValueAtPercentile(99) / 1e3,
        all.getTotalCount() * 1e9 / (System.nanoTime() - startNanos),
        all.getTotalCount() * 1e9 / Math.max(1, cpuNanos() - cpuNanosBefore),
        all.getTotalCount(),
        0);
  }

  private static Histogram askUntil(long endNanos, int caller, Asker asker) throws SQLException {
    Histogram nanos = new Histogram(3);
    do {
      nanos.recordValue(asker.ask(caller));
    } while (System.nanoTime() - endNanos < 0);
    return nanos;
  }

  private void changeUntil(long endNanos)
      throws SQLException, WriteException, InterruptedException {
    while (System.nanoTime() - endNanos < 0) {
      int user = ThreadLocalRandom.current().nextInt(users);
      for (boolean joins : List.of(false, true)) {
        steps.incrementAndGet(user);
        catalogs.set(realm.firstTeamOf(user), joins);
        steps.incrementAndGet(user);
        Thread.sleep(BETWEEN_CHANGES);
      }
    }
  }

  private long cpuNanos() {
    return Usage.cpuNanos(catalogs.serverPids())
        + ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
