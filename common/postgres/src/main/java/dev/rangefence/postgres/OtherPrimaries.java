package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Finds the adopted primary among the named hosts, and chooses none (H6). A former primary that has
 * rebooted calls itself a primary too. It asks off the inspector's thread, which a host that is
 * switched off would hold up while an operator accepts a true loss.
 */
final class OtherPrimaries {
  private static final long PAUSE_SECONDS = 1;
  private static final String IS_A_STANDBY = "RF001";

  @FunctionalInterface
  private interface Question {
    boolean isWanted(Connection toPrimary, Instance found) throws SQLException;
  }

  /** The hosts that the latest search found to be primaries with this cluster's tables. */
  private final Set<String> primaries = new ConcurrentSkipListSet<>();

  /** What each standby had when a search last met it. */
  private final Map<String, CommitLevel> standbys = new ConcurrentSkipListMap<>();

  private final Hosts hosts;
  private final Runnable reconnect;
  private final Executor threads = task -> Thread.ofVirtual().name("postgres-search").start(task);
  private CompletableFuture<?> searching = completedFuture(null);

  /** The instance that this process has adopted last. It is not left for the admitted one. */
  private volatile long adopted;

  /**
   * @param reconnect called on any thread, once new connections lead to a better host
   */
  OtherPrimaries(Hosts hosts, Runnable reconnect) {
    this.hosts = hosts;
    this.reconnect = reconnect;
  }

  /** One host in the address is the word of whoever points that name at a server. */
  boolean mayBeUsed(Connection toPrimary, Instance found, Gate gate) throws SQLException {
    return hosts.count() == 1
        || gate.isAdmitted(found.id())
        || AdoptionNote.allows(toPrimary, found, gate.level().life());
  }

  /** Turns to an adopted primary that lacks nothing of {@code level}. */
  CompletableFuture<Boolean> turnToOneWith(CommitLevel level, Gate gate, ClusterId id) {
    return turnToOneThat(
        id,
        (connection, found) ->
            mayBeUsed(connection, found, gate)
                && History.compare(connection, found, level).inLifeOf(level).objection(level)
                    == null);
  }

  /** The adopted one may lack commits. It must be seen all the same, for that loss to be told. */
  CompletableFuture<Boolean> turnToAdopted(Gate gate, ClusterId id) {
    return turnToOneThat(id, (connection, found) -> mayBeUsed(connection, found, gate));
  }

  /** A former primary may lack nothing, and be the first that a login meets. */
  CompletableFuture<Boolean> turnToAdmitted(Instance met, Gate gate, ClusterId id) {
    return met.id() == adopted
        ? completedFuture(false)
        : turnToOneThat(id, (_, found) -> gate.isAdmitted(found.id()));
  }

  /** Only brings {@link #adviceOnRivals} up to date. */
  void survey(ClusterId id) {
    turnToOneThat(id, (_, _) -> false);
  }

  /**
   * Yields within a second whether it has found one. A later find takes effect all the same. A lone
   * host is asked too, since a new login there may lead elsewhere than the open connections.
   */
  private synchronized CompletableFuture<Boolean> turnToOneThat(ClusterId id, Question question) {
    if (!searching.isDone()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> found = new CompletableFuture<>();
    CompletableFuture<?>[] questions =
        IntStream.range(0, hosts.count())
            .mapToObj(
                host -> CompletableFuture.runAsync(() -> ask(host, id, question, found), threads))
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
          survey.candidate().ifPresent(this::turnTo);
          return survey;
        });
  }

  /** See {@link dev.rangefence.store.history.RestorableStore#adopt}. Completes on any thread. */
  CompletableFuture<Sighting> adopt(
      String name,
      CommitLevel wanted,
      Gate gate,
      ClusterId id,
      Inspector.Inspection<Sighting> look) {
    List<Integer> meant = hosts.named(name);
    if (meant.stream().map(hosts::nameOf).distinct().count() != 1) {
      String all = IntStream.range(0, hosts.count()).mapToObj(hosts::nameOf).collect(joining(", "));
      return completedFuture(new Sighting.Unfit("name one host of the store's address: " + all));
    }
    int host = meant.getFirst();
    return CompletableFuture.supplyAsync(
        () -> {
          try (Connection connection = hosts.connectTo(host)) {
            SessionSettings.apply(connection);
            Sighting seen = History.compare(connection, look.run(connection), wanted);
            if (seen instanceof Instance found) {
              AdoptionNote.write(connection, found.id(), wanted.life());
              if (found.inLifeOf(wanted).objection(wanted) == null || gate.isRefused()) {
                adopted = found.id();
                withdrawFromOthers(found, id);
                if (!hosts.nameInUse().equals(hosts.nameOf(host))) {
                  turnTo(host);
                }
              }
            }
            return seen;
          } catch (SQLException | UnfitDatabaseException e) {
            return PostgresStorage.unseen(e);
          }
        },
        threads);
  }

  /** Nothing waits for it: the notes of hosts that are out of reach end with the next life. */
  private void withdrawFromOthers(Instance chosen, ClusterId id) {
    IntStream.range(0, hosts.count())
        .forEach(host -> threads.execute(() -> withdrawUnless(chosen, host, id)));
  }

  private void withdrawUnless(Instance chosen, int host, ClusterId id) {
    try (Connection connection = hosts.connectTo(host)) {
      SessionSettings.apply(connection);
      if (History.lookOnce(connection, id) instanceof Instance found
          && found.lineage() != chosen.lineage()
          && adopted == chosen.id()) {
        AdoptionNote.withdraw(connection);
      }
    } catch (SQLException downOrAStandby) {
      // It is no primary just now.
    }
  }

  private void ask(int host, ClusterId id, Question question, CompletableFuture<Boolean> turned) {
    Optional<CommitLevel> replayed = Optional.empty();
    try (Connection connection = hosts.connectTo(host)) {
      SessionSettings.apply(connection);
      if (History.lookOnce(connection, id) instanceof Instance found) {
        primaries.add(hosts.nameOf(host));
        if (question.isWanted(connection, found)) {
          turnTo(host);
          turned.complete(true);
        }
      }
    } catch (SQLException downOrAStandby) {
      primaries.remove(hosts.nameOf(host));
      if (hosts.count() > 1 && IS_A_STANDBY.equals(downOrAStandby.getSQLState())) {
        replayed = HostSurvey.levelOfStandby(hosts, host, id);
      }
    }
    replayed.ifPresentOrElse(
        level -> standbys.put(hosts.nameOf(host), level),
        () -> standbys.remove(hosts.nameOf(host)));
  }

  private void turnTo(int host) {
    hosts.startWith(host);
    reconnect.run();
  }

  /** Sentences to append, on each primary beside the one in use that a search has met. */
  String adviceOnRivals() {
    return primaries.stream()
        .filter(each -> !each.equals(hosts.nameInUse()))
        .map(each -> ". " + each + " is a primary too. " + adviceOn(each))
        .collect(joining());
  }

  /** A standby that the latest search found to have {@code level}. */
  Optional<String> standbyWith(CommitLevel level) {
    return standbys.entrySet().stream()
        .filter(standby -> standby.getValue().covers(level))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  static String adviceOn(String host) {
    return "If it is meant to take over, run 'rangefence adopt %s'".formatted(host);
  }
}
