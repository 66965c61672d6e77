package dev.rangefence.postgres;

import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;

/** Calls the routines of {@code history.sql}. */
final class History {
  /**
   * One statement, so that tables which are being restored cannot pass for whole ones. The last
   * column makes it fail on those of an earlier release.
   */
  private static final String LOOK =
      "select "
          + Defects.ANY
          + ", format, cluster_id, rangefence.instance(), rangefence.lineage(), life,"
          + " rangefence.counts(), awaited_origin from rangefence.meta";

  private static final String ADMISSION_UP_TO =
      "select coalesce(max(commits), 0), rangefence.require(?, '{}') from rangefence.slots"
          + " where slot = -1 and commits <= ?";

  /** It fails where transactions are read-only by default, as the fence after it would. */
  private static final String RAISE_HIGHEST_TOKEN =
      """
      begin isolation level read committed;
      select rangefence.unlock(); set local synchronous_commit = local;
      update rangefence.meta set highest_token = greatest(highest_token, ?)
        where rangefence.require(?, '{}');
      commit
      """;

  /** A schema, table, column or function is missing. */
  private static final Set<String> MISSING = Set.of("3F000", "42P01", "42703", "42883");

  private History() {}

  /** Tables of an earlier format, as from an old dump, are migrated and get the id {@code id}. */
  static Sighting look(Connection connection, String cluster, ClusterId id) throws SQLException {
    Sighting seen = lookAtAnyFormat(connection, cluster, id);
    if (seen.equals(new Sighting.Unfit(Schema.UNFIT + Defects.UNCOUNTED))) {
      Schema.countRows(connection, cluster);
      return lookOnce(connection, id);
    }
    return seen;
  }

  private static Sighting lookAtAnyFormat(Connection connection, String cluster, ClusterId id)
      throws SQLException {
    try {
      return lookOnce(connection, id);
    } catch (SQLException e) {
      if (e.getSQLState() == null || !MISSING.contains(e.getSQLState())) {
        throw e;
      }
      Schema.upgrade(connection, cluster, id);
      return lookOnce(connection, id);
    }
  }

  /** Changes nothing, and so fails on tables of an earlier release. */
  static Sighting lookOnce(Connection connection, ClusterId id) throws SQLException {
    try (PreparedStatement query = SessionSettings.query(connection, LOOK);
        ResultSet row = SessionSettings.rows(query)) {
      if (!row.next()) {
        return new Sighting.Unfit(Schema.UNFIT + Schema.INCOMPLETE);
      } else if (row.getString(1) != null) {
        return new Sighting.Unfit(Schema.UNFIT + row.getString(1));
      } else if (row.getInt(2) != Schema.FORMAT) {
        return new Sighting.Unfit(Schema.UNFIT + Schema.unknownFormat(row.getInt(2)));
      } else if (!row.getString(3).equals(id.toString())) {
        return new Sighting.Unfit(
            Schema.UNFIT
                + "its tables were made anew or are another cluster's. Check the store's address."
                + " Then restore this cluster's tables, or wipe the controllers' folders to go on"
                + " with these");
      }
      CommitLevel level = new CommitLevel(row.getLong(6), SqlSession.numbers(row.getArray(7)));
      return new Instance(row.getLong(4), row.getLong(5), level);
    }
  }

  /** See {@link dev.rangefence.store.history.RestorableStore#compare}. */
  static Sighting compare(Connection connection, Sighting seen, CommitLevel wanted)
      throws SQLException {
    if (!(seen instanceof Instance found) || !found.level().isPastAdmissionOf(wanted)) {
      return seen;
    }
    try (PreparedStatement query = SessionSettings.query(connection, ADMISSION_UP_TO)) {
      query.setLong(1, found.id());
      query.setLong(2, wanted.lastAdmission());
      ResultSet row = SessionSettings.rows(query);
      row.next();
      CommitLevel shared = found.level().withLastAdmission(row.getLong(1));
      return new Instance(found.id(), found.lineage(), shared);
    }
  }

  /** Commits a number that only a standby of this very instance can come to show (H9). */
  static boolean stamp(Connection connection, long instance, long number) throws SQLException {
    try (PreparedStatement call = connection.prepareStatement("call rangefence.stamp(?,?)")) {
      call.setLong(1, instance);
      call.setLong(2, number);
      return call.execute();
    }
  }

  static Instance beginLife(Connection connection, long instance, long life, Token floor)
      throws SQLException {
    try (PreparedStatement call =
        connection.prepareStatement("call rangefence.begin_life(?,?,?)")) {
      call.setLong(1, instance);
      call.setLong(2, life);
      call.setLong(3, floor.value());
      return admitted(call, life);
    }
  }

  static Instance admit(Connection connection, long instance, long life, Token fresh)
      throws SQLException {
    try (PreparedStatement call = connection.prepareStatement("call rangefence.admit(?,?)")) {
      call.setLong(1, instance);
      call.setLong(2, fresh.value());
      return admitted(call, life);
    }
  }

  /** The commit is in no counted slot, and reaches a standby with the next that is. */
  static void raiseHighestToken(Connection connection, long instance, Token token)
      throws SQLException {
    try (PreparedStatement update = connection.prepareStatement(RAISE_HIGHEST_TOKEN)) {
      update.setLong(1, token.value());
      update.setLong(2, instance);
      update.execute();
    }
  }

  private static Instance admitted(PreparedStatement call, long life) throws SQLException {
    ResultSet row = Procedures.commit(call);
    CommitLevel level = new CommitLevel(life, SqlSession.numbers(row.getArray(3)));
    return new Instance(row.getLong(1), row.getLong(2), level);
  }

  static boolean isAt(Connection connection, long instance) throws SQLException {
    return Long.parseLong(fromPrimary(connection, "rangefence.instance()")) == instance;
  }

  static boolean reviewStandbys(Connection connection, long instance) throws SQLException {
    try (PreparedStatement call =
        connection.prepareStatement("call rangefence.review_standbys(?)")) {
      call.setLong(1, instance);
      return call.execute();
    }
  }

  /** Makes a commit that changes nothing, and that hangs without the synchronous standby. */
  static CommitLevel probeStandbys(SqlSession session) throws SQLException {
    try (PreparedStatement call = session.prepare("call rangefence.reach_standbys(?,?,0)")) {
      return session.levelOf(Procedures.commit(call).getArray(1));
    }
  }

  /** Returns a level that the standby has, and that covers all that was visible before the call. */
  static CommitLevel confirm(SqlSession session) throws SQLException {
    try (PreparedStatement call = session.prepare("call rangefence.confirm(?,?)")) {
      return session.levelOf(Procedures.commit(call).getArray(1));
    }
  }

  static Token highestToken(Connection connection) throws SQLException {
    return new Token(Long.parseLong(fromPrimary(connection, "highest_token")));
  }

  static ClusterId clusterId(Connection connection) throws SQLException {
    return ClusterId.parse(fromPrimary(connection, "cluster_id"));
  }

  private static String fromPrimary(Connection connection, String column) throws SQLException {
    try (PreparedStatement query =
            SessionSettings.query(
                connection, "select " + column + ", rangefence.instance() from rangefence.meta");
        ResultSet row = SessionSettings.rows(query)) {
      if (!row.next()) {
        throw new UnfitDatabaseException(Schema.UNFIT + Schema.INCOMPLETE);
      }
      return row.getString(1);
    }
  }
}
