package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Sighting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks among the named hosts for a primary that has what the one in use lacks, or has succeeded
 * it. A former primary that has rebooted calls itself a primary too. It asks off the inspector's
 * thread, which a host that is switched off would hold up while an operator accepts a true loss.
 */
final class OtherPrimaries {
  private static final long PAUSE_SECONDS = 1;
  private static final String WAITING = "it waits for a synchronous standby of its own";
  private static final String ON_TRIAL =
      "it may not be the standby that the first waits for. To go on with it, stop the first";
  private static final String LACKING =
      "it lacks acknowledged commits. To give those up, stop the first, and run 'rangefence"
          + " accept-loss'";

  /** A primary that the latest search passed over. */
  private record Rival(long timeline, String advice) {}

  @FunctionalInterface
  private interface Question {
    boolean isWanted(int host, Connection toPrimary) throws SQLException;
  }

  private final Map<Integer, Rival> rivals = new ConcurrentSkipListMap<>();
  private final Hosts hosts;
  private final Runnable reconnect;
  private final Executor threads = task -> Thread.ofVirtual().name("postgres-search").start(task);
  private CompletableFuture<?> searching = completedFuture(null);

  /** The instance that was last left for its successor. */
  private volatile long leftStalled;

  /**
   * @param reconnect called on any thread, once new connections lead to a better host
   */
  OtherPrimaries(Hosts hosts, Runnable reconnect) {
    this.hosts = hosts;
    this.reconnect = reconnect;
  }

  /**
   * @param stall if there is one, only the successor of that primary will do
   */
  CompletableFuture<Boolean> turnToOneWith(CommitMark mark, ClusterId id, @Nullable Stall stall) {
    return turnToOneThat((host, connection) -> willDo(host, connection, mark, id, stall));
  }

  /** A host that was promoted for a trial may lack nothing, and be the first that a login meets. */
  CompletableFuture<Boolean> turnToAdmitted(Gate gate, ClusterId id) {
    return turnToOneThat((_, connection) ->
        History.lookOnce(connection, id) instanceof Sighting.Instance found
            && found.id() != leftStalled
            && gate.mayShow(found.id(), CommitMark.NONE));
  }

  /** Yields within a second whether it has found one. A later find takes effect all the same. */
  private synchronized CompletableFuture<Boolean> turnToOneThat(Question question) {
    if (hosts.count() == 1 || !searching.isDone()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> found = new CompletableFuture<>();
    CompletableFuture<?>[] questions =
        IntStream.range(0, hosts.count())
            .mapToObj(host -> CompletableFuture.runAsync(() -> ask(host, question, found), threads))
            .toArray(CompletableFuture<?>[]::new);
    searching =
        CompletableFuture.allOf(questions)
            .whenComplete((_, _) -> found.complete(false))
            .thenCompose(
                _ -> new CompletableFuture<>().completeOnTimeout(null, PAUSE_SECONDS, SECONDS));
    return found.completeOnTimeout(false, PAUSE_SECONDS, SECONDS);
  }

  /** Asks every host, and turns to the only primary that can have the commits of all. */
  CompletableFuture<HostSurvey> turnToLatest(ClusterId id) {
    return HostSurvey.take(hosts, id, threads)
        .thenApply(survey -> {
          survey
              .candidate()
              .ifPresent(host -> {
                hosts.startWith(host);
                reconnect.run();
              });
          return survey;
        });
  }

  private void ask(int host, Question question, CompletableFuture<Boolean> found) {
    try (Connection connection = hosts.connectTo(host)) {
      SessionSettings.apply(connection);
      if (question.isWanted(host, connection)) {
        hosts.startWith(host);
        reconnect.run();
        found.complete(true);
      }
    } catch (SQLException downOrAStandby) {
      rivals.remove(host);
    }
  }

  private boolean willDo(
      int host, Connection connection, CommitMark mark, ClusterId id, @Nullable Stall stall)
      throws SQLException {
    Sighting seen = History.compare(connection, History.lookOnce(connection, id), mark);
    long timeline = History.timeline(connection);
    if (seen.inLifeOf(mark).objection(mark) != null) {
      rivals.put(host, new Rival(timeline, LACKING));
    } else if (stall == null || timeline <= stall.timeline()) {
      rivals.remove(host);
      return stall == null;
    } else if (Standing.of(connection).lacksStandbys()) {
      // No search would lead back, should the former primary get a standby first.
      rivals.put(host, new Rival(timeline, WAITING));
    } else if (stall.isDueTo(connection, hosts.count() - 1)) {
      rivals.remove(host);
      leftStalled = stall.instance();
      return true;
    } else {
      rivals.put(host, new Rival(timeline, ON_TRIAL));
    }
    return false;
  }

  /** Sentences to append, on each primary of a later timeline that a search has passed over. */
  String adviceOnRivals(long timeline) {
    return rivals.entrySet().stream()
        .filter(each -> each.getValue().timeline() > timeline)
        .map(each ->
            ". %s is a primary too, but %s"
                .formatted(hosts.nameOf(each.getKey()), each.getValue().advice()))
        .collect(joining());
  }
}
