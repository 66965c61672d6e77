package dev.rangefence.postgres;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How far each named host had come, be it a primary or a standby, for a recovery (H9). */
final class HostSurvey {
  private static final String QUERY =
      "select cluster_id, life, array_replace(rangefence.counts(), null, 0::bigint),"
          + " had_standby, case when pg_is_in_recovery() then ''"
          + " else left(pg_walfile_name(pg_current_wal_lsn()), 8) end,"
          + " rangefence.awaited_standbys() > (select count(*) from pg_stat_replication),"
          + " array(select commits from rangefence.slots where slot = -2),"
          + " case when pg_is_in_recovery() then false else "
          + AdoptionNote.IS_PRESENT
          + " end"
          + " from rangefence.meta";

  /** Of two adopted ones with the same commits, that on the later timeline was adopted last. */
  private static final Comparator<Answer> BY_PROGRESS =
      Comparator.comparing(Answer::adopted)
          .thenComparingLong(each -> each.level().lastAdmission())
          .thenComparingLong(each -> CommitLevel.NONE.commitsBehind(each.level()))
          .thenComparing(Answer::timeline);

  /**
   * A host that has told nothing has a {@code failure}.
   *
   * @param timeline in eight hexadecimal digits, or empty if it is no primary
   * @param stamps what it shows of {@link History#stamp}
   */
  private record Answer(
      int host,
      CommitLevel level,
      boolean hadStandby,
      String timeline,
      boolean stalled,
      List<Long> stamps,
      boolean adopted,
      @Nullable String failure) {
    static Answer none(int host, String why) {
      return new Answer(host, CommitLevel.NONE, false, "", false, List.of(), false, why);
    }

    boolean isStandby() {
      return failure == null && timeline.isEmpty();
    }

    /** Only under one admission are equal counts the same commits, as only one instance writes. */
    boolean mayHaveMoreThan(CommitLevel other) {
      return failure == null
          && !(other.ofLastAdmission().equals(level.ofLastAdmission()) && other.covers(level));
    }
  }

  private final Hosts hosts;
  private final List<Answer> answers;

  private HostSurvey(Hosts hosts, List<Answer> answers) {
    this.hosts = hosts;
    this.answers = answers;
  }

  /** Completes once every host has answered or failed. */
  static CompletableFuture<HostSurvey> take(Hosts hosts, ClusterId id, Executor threads) {
    List<CompletableFuture<Answer>> asked =
        IntStream.range(0, hosts.count())
            .mapToObj(host -> CompletableFuture.supplyAsync(() -> ask(hosts, host, id), threads))
            .toList();
    return CompletableFuture.supplyAsync(
        () -> new HostSurvey(hosts, asked.stream().map(CompletableFuture::join).toList()), threads);
  }

  /** The only host that can be fit, if any primary has answered. */
  Optional<Integer> candidate() {
    return latest().map(Answer::host);
  }

  boolean hasStandby() {
    return answers.stream().anyMatch(Answer::isStandby);
  }

  /**
   * @param seen a look from after the survey, so that commits made meanwhile do not seem missing
   * @param stamp a standby that does not show it may have commits which it has yet to replay
   */
  Choice compareWith(Sighting seen, long stamp) {
    if (!(seen instanceof Sighting.Instance found)) {
      return Choice.undisputed(seen);
    } else if (latest().filter(it -> it.mayHaveMoreThan(found.level())).isPresent()) {
      // One failed login leads to another host.
      return Choice.undisputed(
          new Sighting.Unreachable("the latest primary has stopped answering"));
    }
    Map<String, String> unheard = new TreeMap<>();
    for (Answer each : answers) {
      if (each.failure() != null) {
        unheard.put(hosts.nameOf(each.host()), each.failure());
      } else if (each.hadStandby() && answers.size() == 1) {
        unheard.put("a standby or former primary", "the store's address does not name it");
      }
    }
    List<String> ahead =
        answers.stream()
            .filter(each ->
                each.mayHaveMoreThan(found.level())
                    || (each.isStandby() && !each.stamps().contains(stamp)))
            .map(each -> hosts.nameOf(each.host()))
            .toList();
    String name = candidate().map(hosts::nameOf).orElse("the primary");
    return new Choice(seen, name, ahead, unheard, latest().filter(Answer::stalled).isPresent());
  }

  private Optional<Answer> latest() {
    return answers.stream().filter(each -> !each.timeline().isEmpty()).max(BY_PROGRESS);
  }

  /** What the host has replayed, if it is a standby with this cluster's tables. */
  static Optional<CommitLevel> levelOfStandby(Hosts hosts, int host, ClusterId id) {
    return Optional.of(ask(hosts, host, id)).filter(Answer::isStandby).map(Answer::level);
  }

  private static Answer ask(Hosts hosts, int host, ClusterId id) {
    try (Connection connection = hosts.connectToAsk(host);
        PreparedStatement query = SessionSettings.query(connection, QUERY)) {
      query.setString(1, Hosts.nameOf(connection));
      ResultSet row = SessionSettings.rows(query);
      if (!row.next() || !id.toString().equals(row.getString(1))) {
        return Answer.none(host, "its tables are not this cluster's");
      }
      CommitLevel level = new CommitLevel(row.getLong(2), SqlSession.numbers(row.getArray(3)));
      return new Answer(
          host,
          level,
          row.getBoolean(4),
          row.getString(5),
          row.getBoolean(6),
          SqlSession.numbers(row.getArray(7)),
          row.getBoolean(8),
          null);
    } catch (SQLException e) {
      return Answer.none(host, NotApplied.describe(e));
    }
  }
}
